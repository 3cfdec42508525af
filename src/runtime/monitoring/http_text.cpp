#include "runtime/monitoring/http_text.h"

#include <absl/time/time.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url.hpp>
#include <boost/url/src.hpp>

#include "base/fail.h"
#include "runtime/network/address.h"

namespace freezeframe::runtime {

// The names of days and months must not follow the locale.
std::string http_date(Instant instant) {
  constexpr std::array days{"Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"};
  constexpr std::array months{"Jan", "Feb", "Mar", "Apr", "May", "Jun",
                              "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"};
  const absl::CivilSecond time = absl::ToCivilSecond(
      absl::FromUnixNanos(instant.time_since_epoch().count()), absl::UTCTimeZone());
  return fmt::format("{}, {:02} {} {} {:02}:{:02}:{:02} GMT",
                     days.at(static_cast<std::size_t>(absl::GetWeekday(time))), time.day(),
                     months.at(time.month() - 1), time.year(), time.hour(), time.minute(),
                     time.second());
}

// The host is taken off here, since Boost 1.81 aborts on some malformed whole URLs, such as "a:>".
Result<HttpTarget> parse_http_target(std::string_view text) {
  namespace urls = boost::urls;
  HttpTarget target;
  std::string rest(text);
  if (boost::istarts_with(rest, "http://") || boost::istarts_with(rest, "https://")) {
    const std::size_t start = rest.find("//") + 2;
    const std::size_t end = std::min(rest.find_first_of("/?", start), rest.size());
    target.host = rest.substr(start, end - start);
    if (!parse_address(target.host, 1))
      return fail(ErrorCode::usage, "the URL is malformed: it is not http://HOST/PATH");
    rest.erase(0, end);
    if (!rest.starts_with('/')) rest.insert(0, 1, '/');
  }
  const auto url = urls::parse_origin_form(rest);
  if (!url) return fail(ErrorCode::usage, "the URL is malformed: {}", url.error().message());
  target.path = url->path();
  urls::encoding_opts as_forms_do;
  as_forms_do.space_as_plus = true;
  for (const auto& parameter : url->params(as_forms_do)) {
    if (!parameter.key.empty()) target.query.emplace(parameter.key, parameter.value);
  }
  return target;
}

}  // namespace freezeframe::runtime
