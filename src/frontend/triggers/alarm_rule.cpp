#include "frontend/triggers/alarm_rule.h"

#include "base/fail.h"
#include "frontend/triggers/alertmanagers.h"
#include "frontend/triggers/timing.h"
#include "text/json_line.h"

namespace freezeframe::triggers {

Result<> AlarmRule::check() const {
  constexpr std::size_t urls_max = 5;
  if (lasting < Duration() || lasting > timing::lasting_max)
    return fail(ErrorCode::usage, "--for is from 0 to 30 days");
  if (clear == where) return fail(ErrorCode::usage, "--clear must differ from --where");
  if (notify.size() > urls_max)
    return fail(ErrorCode::usage, "an alarm may notify {} Alertmanagers", urls_max);
  for (const std::string& url : notify) TRY(parse_alertmanager_url(url));
  return {};
}

std::string AlarmRule::as_condition() const {
  std::string text = json_line(nlohmann::ordered_json{{"where", where},
                                                      {"for_ns", lasting.count()},
                                                      {"clear", clear},
                                                      {"notify", notify},
                                                      {"holds", holds}});
  text.pop_back();
  return text;
}

std::vector<std::string> AlarmRule::conditions() const {
  std::vector<std::string> both{where};
  if (!clear.empty()) both.push_back(clear);
  return both;
}

std::optional<AlarmRule> AlarmRule::in(const std::string& condition) {
  if (!condition.starts_with('{')) return std::nullopt;
  try {
    const nlohmann::json stored = nlohmann::json::parse(condition);
    if (!stored.at("for_ns").is_number_integer()) return std::nullopt;
    AlarmRule rule;
    stored.at("where").get_to(rule.where);
    rule.lasting = Duration(stored.at("for_ns").get<std::int64_t>());
    stored.at("clear").get_to(rule.clear);
    stored.at("notify").get_to(rule.notify);
    stored.at("holds").get_to(rule.holds);
    return rule.check() ? std::optional(rule) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace freezeframe::triggers
