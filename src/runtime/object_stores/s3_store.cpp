#include "runtime/object_stores/s3_store.h"

#include <absl/time/time.h>

#include <thread>

#include "runtime/clock.h"
#include "runtime/object_stores/s3_answers.h"
#include "runtime/object_stores/s3_signing.h"
#include "runtime/object_stores/timing.h"
#include "tier/keys.h"

namespace freezeframe::runtime {
namespace {

constexpr std::size_t keys_listed_at_once = 256;

bool is_success(const HttpAnswer& answer) { return answer.status / 100 == 2; }

// Such as an object in an archive class, or one whose key of encryption is gone.
bool withholds(const Result<HttpAnswer>& answer) {
  if (!answer) return answer.error().code == ErrorCode::damaged;
  return answer->status >= 400 && answer->status != 416 && !is_busy(*answer) &&
         s3_error_in(*answer).code != ErrorCode::not_found;
}

Result<HttpAnswer> as_an_outage(Result<HttpAnswer> answer) {
  if (!answer && answer.error().code == ErrorCode::damaged)
    answer.error().code = ErrorCode::unavailable;
  return answer;
}

Result<Instant> parse_http_date(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", text, &time, nullptr))
    return fail(ErrorCode::unavailable, "the server gives no dates");
  return Instant(Duration(absl::ToUnixNanos(time)));
}

class S3Store final : public ObjectStore {
 public:
  S3Store(const StoreUrl& url, Environment environment)
      : bucket_(url.bucket),
        prefix_(url.path.empty() ? "" : url.path + "/"),
        environment_(std::move(environment)) {}

  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    HttpRequest request = request_for("GET", key);
    if (range) {
      request.headers["range"] =
          fmt::format("bytes={}-{}", range->offset, range->offset + range->size - 1);
    }
    HttpAnswer answer = TRY(fetch(key, request));
    if (range && answer.status == 416) return Bytes();
    if (!is_success(answer)) return fail(s3_error_in(answer));
    if (!range || answer.status == 206) return std::move(answer.body);
    // HTTP lets a server give the whole instead.
    const ByteSpan rest =
        ByteSpan(answer.body).subspan(std::min(range->offset, answer.body.size()));
    const ByteSpan part = rest.first(std::min(range->size, rest.size()));
    return Bytes(part.begin(), part.end());
  }

  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    HttpRequest request = upload_of(key, bytes);
    request.headers["if-none-match"] = '*';
    const HttpAnswer answer = TRY(send(request));
    if (answer.status == 412) return false;
    TRY(check(answer));
    return true;
  }

  Result<> replace(const std::string& key, ByteSpan bytes) override {
    return check(TRY(send(upload_of(key, bytes))));
  }

  Result<> remove(const std::string& key) override {
    const HttpAnswer answer = TRY(send(request_for("DELETE", key)));
    const bool is_gone = is_success(answer) || s3_error_in(answer).code == ErrorCode::not_found;
    return is_gone ? Result<>() : check(answer);
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    std::map<std::string, std::string> query{{"list-type", "2"}, {"prefix", prefix_ + folder}};
    if (!after.empty()) query["start-after"] = prefix_ + after;
    std::vector<std::string> keys;
    while (keys.size() < count) {
      query["max-keys"] = std::to_string(std::min(count - keys.size(), keys_listed_at_once));
      const HttpAnswer answer = TRY(send({"GET", "/", encode_s3_query(query)}));
      TRY(check(answer));
      const S3Listing page = TRY(parse_s3_listing(answer.body));
      for (const std::string& key : page.keys) {
        if (!key.starts_with(prefix_ + folder) ||
            key.substr(prefix_.size()) <= (keys.empty() ? after : keys.back())) {
          return fail(ErrorCode::unavailable, "the server does not list keys in order");
        }
        keys.push_back(key.substr(prefix_.size()));
      }
      if (page.next.empty()) break;
      if (std::exchange(query["continuation-token"], page.next) == page.next)
        return fail(ErrorCode::unavailable, "the server's listing does not advance");
    }
    keys.resize(std::min(keys.size(), count));
    return keys;
  }

  Result<Dates> dates_of(const std::string& key) override {
    const HttpAnswer answer = TRY(send(request_for("GET", key)));
    TRY(check(answer));
    return Dates{TRY(parse_http_date(answer.last_modified)), TRY(parse_http_date(answer.date))};
  }

 private:
  struct Link {
    S3Settings settings;
    std::shared_ptr<HttpClient> client;
  };

  static Result<> check(const HttpAnswer& answer) {
    if (is_success(answer)) return {};
    Error error = s3_error_in(answer);
    if (error.code == ErrorCode::not_found) error.code = ErrorCode::unavailable;
    return fail(std::move(error));
  }

  HttpRequest request_for(const char* method, const std::string& key) const {
    return {.method = method, .path = encode_s3_path(fmt::format("/{}{}", prefix_, key))};
  }

  HttpRequest upload_of(const std::string& key, ByteSpan bytes) const {
    HttpRequest request = request_for("PUT", key);
    request.body = bytes;
    add_s3_checksum(request);
    return request;
  }

  Result<Link> link() {
    const std::lock_guard lock(mutex_);
    if (steady_now() < link_good_until_) return link_;
    S3Settings settings = TRY(S3Settings::find(bucket_, environment_));
    const auto facts = [](const HttpServer& server) {
      return std::tuple(server.address.text(), server.uses_tls, server.authorities);
    };
    if (!link_.client || facts(settings.server) != facts(link_.settings.server))
      link_.client = std::make_shared<HttpClient>(settings.server);
    link_.settings = std::move(settings);
    link_good_until_ = steady_now() + store_timing::settings_life;
    return link_;
  }

  // A listing would not show that the credential may read.
  bool gives_another_object() {
    const Result<HttpAnswer> answer = exchange(request_for("GET", std::string(tier::tier_marker)));
    return answer && is_success(*answer);
  }

  // A server that checks its own sums gives no wrong bytes. It fails for that key alone.
  Result<HttpAnswer> fetch(const std::string& key, const HttpRequest& request) {
    Result<HttpAnswer> answer = exchange(request);
    if (!withholds(answer) || !gives_another_object()) return as_an_outage(std::move(answer));
    answer = exchange(request);
    if (!withholds(answer)) return answer;
    return fail(ErrorCode::damaged, "the object {} is unreadable ({})", key,
                answer ? s3_error_in(*answer).message : answer.error().message);
  }

  Result<HttpAnswer> send(const HttpRequest& request) { return as_an_outage(exchange(request)); }

  Result<HttpAnswer> exchange(const HttpRequest& request) {
    const auto [settings, client] = TRY(link());
    Duration pause = store_timing::first_pause;
    for (int attempt = 1;; ++attempt, pause *= 2) {
      HttpRequest whole = request;
      whole.path = settings.bucket_path + request.path;
      sign_s3_request(whole, settings, wall_now());
      HttpAnswer answer = TRY(client->send(whole));
      if (!may_pass(answer) || attempt == store_timing::attempts_max) return answer;
      std::this_thread::sleep_for(pause);
    }
  }

  const std::string bucket_;
  const std::string prefix_;
  const Environment environment_;
  std::mutex mutex_;
  Link link_;
  Uptime link_good_until_ = long_ago;
};

}  // namespace

std::shared_ptr<ObjectStore> open_s3_store(const StoreUrl& url, Environment environment) {
  return std::make_shared<S3Store>(url, std::move(environment));
}

}  // namespace freezeframe::runtime
