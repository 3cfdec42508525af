#include "web/notice_headers.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::web {
namespace {

struct Header {
  std::string_view kind;
  std::string_view name;
  bool has_zero = true;  // Otherwise it is left out when there is nothing to say.
  bool counts_spans = false;

  bool is_for(const Notice& notice) const {
    return notice.kind == kind && notice.counts_spans == counts_spans;
  }
};

constexpr Header gaps{"gaps", "Sensors-With-Gaps"};
constexpr Header start{"start", "Sensors-Cut-At-Start"};
constexpr Header late{"late", "Sensors-With-Late-Records"};
constexpr Header in_doubt{"in_doubt", "Sensors-In-Doubt"};
constexpr Header pairing{"pairing", "Sensors-Unpaired", false};
constexpr Header angles{"angles", "Sensors-With-Later-Angles", false};
constexpr Header rollups{"rollups", "Sensors-With-Old-Rollups", false};
constexpr Header lost_spans{"lost", "Lost-Spans", false, true};
constexpr Header out_of_date{"lost", "Sensors-Out-Of-Date", false};

void add_headers(std::span<const Notice> notices, std::initializer_list<Header> headers,
                 Response& response) {
  std::size_t said = 0;
  for (const Header& header : headers) {
    const auto notice = std::ranges::find_if(notices, std::bind_front(&Header::is_for, header));
    if (notice == notices.end() && !header.has_zero) continue;
    said += notice != notices.end() ? 1 : 0;
    const std::optional<std::size_t> count = notice != notices.end() ? notice->count : 0;
    response.headers.emplace_back(fmt::format("Freezeframe-{}", header.name),
                                  count ? std::to_string(*count) : "unknown");
  }
  CHECK(said == notices.size(), "each notice has a header");
}

Result<> add_headers_of_span(std::span<const Notice> notices, Response& response) {
  if (!notices.empty() && notices.front().stall) return fail(*notices.front().stall);
  add_headers(notices, {gaps, start, lost_spans, late, in_doubt, pairing, out_of_date}, response);
  return {};
}

}  // namespace

Result<> add_span_headers(const Read& read, Response& response,
                          std::span<const std::string> conditions) {
  return add_headers_of_span(find_notices(*read.reader, read.instants[0], read.instants[1],
                                          read.options, conditions, Caller::server),
                             response);
}

Result<> add_series_headers(const Read& read, std::optional<Duration> step, Response& response) {
  return add_headers_of_span(find_series_notices(*read.reader, read.instants[0], read.instants[1],
                                                 step, read.options, Caller::server),
                             response);
}

void add_summary_headers(const Read& read, Response& response) {
  add_headers(find_summary_notices(*read.reader, read.instants[0], read.instants[1], read.options,
                                   Caller::server),
              {angles, rollups}, response);
}

void add_picture_headers(const Read& read, const Picture& picture, Response& response) {
  add_headers(find_notices(*read.reader, picture, read.options, Caller::server),
              {gaps, late, in_doubt, pairing, out_of_date}, response);
}

void add_headers_beside_gaps(const Read& read, Response& response) {
  add_headers(find_notices_beside_gaps(*read.reader, read.instants[0], read.instants[1],
                                       read.options, Caller::server),
              {lost_spans, late, in_doubt, pairing}, response);
}

void add_late_log_headers(const Read& read, Response& response) {
  std::vector<Notice> notices =
      find_late_log_notices(*read.reader, read.instants[0], read.instants[1], read.options);
  if (std::erase_if(notices, [](const Notice& each) { return each.kind == "lost"; }) > 0)
    response.headers.emplace_back("Freezeframe-Entries-May-Be-Lost", "true");
  add_headers(notices, {in_doubt}, response);
}

}  // namespace freezeframe::web
