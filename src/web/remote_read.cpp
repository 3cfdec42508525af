// The page that a Prometheus reads from. docs/dashboards.md describes it.
#include <set>

#include "text/time_text.h"
#include "web/access_log.h"
#include "web/prometheus/samples.h"
#include "web/routes.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace prometheus {
namespace {

// A body is held whole, whatever its size, until it is parsed.
Allowance bodies_in_progress(64, "remote reads are being received already");

// A sample is held as it is gathered, encoded and compressed. A series has its labels too.
constexpr std::size_t bytes_of_a_sample = 48;
constexpr std::size_t samples_like_a_series = 16;
constexpr std::size_t samples_max = 10'000'000;
Allowance samples_in_progress(2048, "MiB of remote reads are being gathered", mebibyte);

// The memory of one request's answer.
class Room {
 public:
  explicit Room(const Response& response) : response_(response) {}

  Result<> take(std::size_t samples) {
    if (response_.client_has_gone()) return fail(ErrorCode::failed, "the client has gone");
    samples_ += samples;
    if (samples_ > samples_max) {
      return fail(ErrorCode::usage,
                  "the answer is too large: shorten the span, select fewer series, or put "
                  "`thinned=true` in the URL and use a plain selector");
    }
    while (shares_.size() < samples_ * bytes_of_a_sample / mebibyte)
      shares_.push_back(TRY(samples_in_progress.take(response_.guest_name, mebibyte)));
    return {};
  }

 private:
  const Response& response_;
  std::size_t samples_ = 0;
  std::vector<Allowance::Share> shares_;
};

Result<std::vector<Selector>> receive_selectors(Response& response) {
  const Allowance::Share turn = TRY(bodies_in_progress.take(response.guest_name));
  return parse_request(TRY(response.read_body(400)));
}

Result<Millis> take_lookback(Query& query) {
  const Result<Duration> lookback = parse_duration(query.take("lookback").value_or("5m"));
  if (!lookback || *lookback < std::chrono::milliseconds(1))
    return fail(ErrorCode::usage, "`lookback` is Prometheus's --query.lookback-delta, such as 5m");
  return *lookback / std::chrono::milliseconds(1);
}

// A panel's span ends at the present, which is final only after its sensors' lateness.
Duration time_to_be_final(const Dataset& dataset, const std::vector<MatchedChannel>& matched) {
  std::set<GroupId> groups;
  for (const MatchedChannel& each : matched) groups.insert(dataset.find(each.sensor)->group);
  Duration longest{};
  for (const GroupId group : groups) longest = std::max(longest, dataset.lateness_of(group));
  return longest <= timing::request_wait_max ? longest : Duration();
}

Result<> answer_selectors(Call& call) {
  const std::vector<Selector> selectors = TRY(receive_selectors(call.response));
  TRY(log_selectors(call.request, selectors));
  for (const char* name : {"with_late", "revision", "format"}) {
    if (call.query.has(name)) return fail(ErrorCode::usage, "this page takes no `{}`", name);
  }
  const Millis lookback = TRY(take_lookback(call.query));
  // Thinning makes a day cost as little as a minute. It is off because Prometheus describes a
  // subquery over an operator as a plain selector, whose peaks would then be missed. Turn it on for
  // long trends. See journal/dashboards-through-prometheus.md.
  const bool thins = TRY(call.query.take_flag("thinned"));
  const bool has_own_wait = call.query.has("wait");
  Read read = TRY(call.take_read(Shape::series, {}));
  read.options.current_names = true;
  CatalogView view = TRY(read.reader->catalog_now(read.options));
  if (call.guest) view.dataset = call.guest->without_private_tags(*view.dataset);
  Room room(call.response);
  AnswerWriter answer;
  for (const Selector& selector : selectors) {
    std::vector<MatchedChannel> matched = TRY(match_channels(view, selector.matchers));
    TRY(room.take(matched.size() * samples_like_a_series));
    ReadOptions options = read.options;
    if (!has_own_wait) options.wait += time_to_be_final(*view.dataset, matched);
    answer.add_result(
        TRY(read_series(*read.reader, std::move(options), std::move(matched),
                        plan_for(selector, lookback, thins), std::bind_front(&Room::take, &room))));
  }
  call.response.type = "application/x-protobuf";
  call.response.headers.emplace_back("Content-Encoding", "snappy");
  return call.response.write(answer.finish());
}

}  // namespace
}  // namespace prometheus

Result<> serve_remote_read(Call& call) { return prometheus::answer_selectors(call); }

}  // namespace freezeframe::web
