#include "frontend/triggers/alertmanagers.h"

#include <absl/strings/ascii.h>

#include <set>

#include "base/fail.h"
#include "frontend/triggers/timing.h"
#include "runtime/clock.h"
#include "runtime/object_stores/s3_signing.h"
#include "text/json_line.h"
#include "text/prometheus_names.h"
#include "text/time_text.h"

namespace freezeframe::triggers {
namespace {

constexpr std::string_view alerts_page = "/api/v2/alerts";

class Alertmanager final : public Recipient {
 public:
  Alertmanager(AlertmanagerUrl url, std::string where, std::string trigger, std::string dataset)
      : url_(std::move(url)),
        client_(url_.server),
        where_(std::move(where)),
        trigger_(std::move(trigger)),
        dataset_(std::move(dataset)) {}

  Result<> post(std::span<const AlarmNotice> notices) override {
    const Instant now = wall_now();
    nlohmann::json alerts = nlohmann::json::array();
    for (const AlarmNotice& notice : notices) alerts.push_back(alert_of(notice, now));
    const std::string body = json_line(alerts);
    TRY(send({.method = "POST",
              .headers = {{"content-type", "application/json"}},
              .body = {reinterpret_cast<const std::uint8_t*>(body.data()), body.size()}}));
    return {};
  }

  Result<AlarmNotices> find_firing(AlarmNotices raisings) override {
    std::string filter = "alertname=" + json_line(nlohmann::json(trigger_));
    filter.pop_back();
    const Bytes body =
        TRY(send({.method = "GET", .query = runtime::encode_s3_query({{"filter", filter}})}));
    std::set<nlohmann::json> firing;
    for (const nlohmann::json& alert : nlohmann::json::parse(body, nullptr, false)) {
      if (alert.contains("labels")) firing.insert(alert["labels"]);
    }
    std::erase_if(raisings, [&](const auto& each) { return !firing.contains(labels_of(each)); });
    return raisings;
  }

 private:
  Result<Bytes> send(runtime::HttpRequest request) {
    request.path = url_.path;
    request.headers["host"] = url_.server.host_header();
    runtime::HttpAnswer answer = TRY(client_.send(request));
    if (answer.status / 100 == 2) return std::move(answer.body);
    return fail(ErrorCode::unavailable, "{} answers with status {}", url_.server.address.text(),
                answer.status);
  }

  nlohmann::json labels_of(const AlarmNotice& notice) const {
    nlohmann::json labels = nlohmann::json::object();
    for (const auto& [key, value] : notice.tags) {
      if (!value.empty()) labels[label_name_of(key)] = value;
    }
    labels["alertname"] = trigger_;
    labels["dataset"] = dataset_;
    labels[std::string(sensor_label)] = notice.name;
    return labels;
  }

  nlohmann::json alert_of(const AlarmNotice& notice, Instant now) const {
    nlohmann::json annotations{{"summary", fmt::format("{}: {}", notice.name, where_)},
                               {"channel", notice.channel}};
    if (!std::isnan(notice.value)) annotations["value"] = fmt::format("{:.7g}", notice.value);
    const Instant end = notice.cleared.value_or(std::max(now, notice.raised) + timing::alert_lease);
    return {{"labels", labels_of(notice)},
            {"annotations", annotations},
            {"startsAt", format_instant(notice.raised)},
            {"endsAt", format_instant(end)}};
  }

  const AlertmanagerUrl url_;
  runtime::HttpClient client_;
  const std::string where_;
  const std::string trigger_;
  const std::string dataset_;
};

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

std::vector<std::unique_ptr<Recipient>> alertmanagers_of(const AlarmRule& rule,
                                                         const std::string& trigger,
                                                         const std::string& dataset) {
  std::vector<std::unique_ptr<Recipient>> all;
  all.reserve(rule.notify.size());
  for (const std::string& url : rule.notify)
    all.push_back(std::make_unique<Alertmanager>(parse_alertmanager_url(url).value(), rule.where,
                                                 trigger, dataset));
  return all;
}

}  // namespace freezeframe::triggers
