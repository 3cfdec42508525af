#include "frontend/triggers/alertmanagers.h"

#include <absl/strings/ascii.h>

#include <future>

#include "base/fail.h"
#include "frontend/triggers/timing.h"
#include "runtime/clock.h"
#include "runtime/threads.h"
#include "text/json_line.h"
#include "text/prometheus_names.h"
#include "text/time_text.h"

namespace freezeframe::triggers {
namespace {

constexpr std::string_view alerts_page = "/api/v2/alerts";

// About 300 KB.
constexpr std::size_t notices_in_a_post = 1000;

}  // namespace

Result<AlertmanagerUrl> parse_alertmanager_url(std::string_view url) {
  const auto wrong = [] {
    // It is not quoted, since it may have a password.
    return fail(ErrorCode::usage,
                "--notify takes an Alertmanager's URL, such as http://alerts.example:9093, with no "
                "user, password or query");
  };
  const bool uses_tls = url.starts_with("https://");
  if ((!uses_tls && !url.starts_with("http://")) || url.find_first_of("@?#") != std::string::npos ||
      !std::ranges::all_of(url, [](char byte) { return absl::ascii_isgraph(byte); }))
    return wrong();
  url.remove_prefix(url.find("//") + 2);
  const std::string_view host = url.substr(0, url.find('/'));
  const Result<Address> address = parse_address(host, uses_tls ? 443 : 80);
  if (!address) return wrong();
  std::string path(url.substr(host.size()));
  while (path.ends_with('/')) path.pop_back();
  if (!path.ends_with(alerts_page)) path += alerts_page;
  return AlertmanagerUrl{{*address, uses_tls}, path};
}

Alertmanagers::Alertmanagers(AlarmRule rule, std::string trigger, std::string dataset)
    : rule_(std::move(rule)), trigger_(std::move(trigger)), dataset_(std::move(dataset)) {
  for (const std::string& text : rule_.notify) {
    const AlertmanagerUrl url = parse_alertmanager_url(text).value();
    targets_.push_back({url, std::make_unique<runtime::HttpClient>(url.server)});
  }
}

bool Alertmanagers::post(std::span<const AlarmNotice> notices) {
  trouble_.clear();
  while (!notices.empty() && !targets_.empty()) {
    const std::size_t count = std::min(notices.size(), notices_in_a_post);
    const std::string body = body_of(notices.first(count));
    notices = notices.subspan(count);
    std::vector<std::future<Result<>>> posts;
    posts.reserve(targets_.size());
    for (const Target& target : targets_) {
      const auto post = [&body, &target] { return target.post(body); };
      posts.push_back(targets_.size() > 1 ? in_background(post)
                                          : std::async(std::launch::deferred, post));
    }
    bool is_taken = false;
    for (auto& each : posts) {
      const Result<> posted = each.get();
      is_taken = is_taken || posted.has_value();
      if (!posted) trouble_ = "it cannot notify an Alertmanager: " + posted.error().message;
    }
    if (!is_taken) return false;
  }
  return true;
}

Result<> Alertmanagers::Target::post(const std::string& body) const {
  const runtime::HttpRequest request{
      .method = "POST",
      .path = url.path,
      .headers = {{"host", url.server.host_header()}, {"content-type", "application/json"}},
      .body = {reinterpret_cast<const std::uint8_t*>(body.data()), body.size()}};
  const runtime::HttpAnswer answer = TRY(client->send(request));
  if (answer.status / 100 == 2) return {};
  return fail(ErrorCode::unavailable, "{} answers with status {}", url.server.address.text(),
              answer.status);
}

std::string Alertmanagers::body_of(std::span<const AlarmNotice> notices) const {
  const Instant now = wall_now();
  nlohmann::json alerts = nlohmann::json::array();
  for (const AlarmNotice& notice : notices) {
    nlohmann::json labels = nlohmann::json::object();
    for (const auto& [key, value] : notice.tags) {
      if (!value.empty()) labels[label_name_of(key)] = value;
    }
    labels["alertname"] = trigger_;
    labels["dataset"] = dataset_;
    labels[std::string(sensor_label)] = notice.name;
    nlohmann::json annotations{{"summary", fmt::format("{}: {}", notice.name, rule_.where)},
                               {"channel", notice.channel}};
    if (!std::isnan(notice.value)) annotations["value"] = fmt::format("{:.7g}", notice.value);
    const Instant end = notice.cleared.value_or(std::max(now, notice.raised) + timing::alert_lease);
    alerts.push_back({{"labels", labels},
                      {"annotations", annotations},
                      {"startsAt", format_instant(notice.raised)},
                      {"endsAt", format_instant(end)}});
  }
  return json_line(alerts);
}

}  // namespace freezeframe::triggers
