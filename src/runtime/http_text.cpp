#include "runtime/http_text.h"

#include <absl/time/time.h>

#include <boost/url.hpp>
#include <boost/url/src.hpp>

#include "base/fail.h"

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

Result<HttpTarget> parse_http_target(std::string_view text) {
  namespace urls = boost::urls;
  const bool whole = !text.starts_with('/');
  const auto url = whole ? urls::parse_absolute_uri(text) : urls::parse_origin_form(text);
  if (!url) return fail(ErrorCode::usage, "the URL is malformed: {}", url.error().message());
  HttpTarget target{.path = url->path()};
  if (whole) {
    const bool is_http =
        url->scheme_id() == urls::scheme::http || url->scheme_id() == urls::scheme::https;
    if (!is_http || url->encoded_host().empty() || url->has_userinfo())
      return fail(ErrorCode::usage, "the URL is malformed: it is not http://HOST/PATH");
    target.host = std::string_view(url->encoded_host_and_port());
    if (target.path.empty()) target.path = "/";
  }
  urls::encoding_opts as_forms_do;
  as_forms_do.space_as_plus = true;
  for (const auto& parameter : url->params(as_forms_do)) {
    if (!parameter.key.empty()) target.query.emplace(parameter.key, parameter.value);
  }
  return target;
}

}  // namespace freezeframe::runtime
