#include "freezeframe/extent.h"

#include "base/fail.h"
#include "base/host.h"
#include "client/dataset_reads.h"
#include "client/first_record.h"
#include "client/moved_sensors.h"
#include "client/read_options.h"
#include "log/spans.h"

namespace freezeframe {
namespace {

using Found = std::optional<Instant>;

Result<Found> first_in_whole(Reader& reader, const ReadOptions& options, Instant from, Instant to) {
  Found first;
  const Result<> read = reader.range(from, to, options, [&](const Records& page) -> Result<> {
    if (page.empty()) return {};
    first = page.stamp.front();
    return fail(ErrorCode::failed, "one record is enough");
  });
  if (!first && !read) return fail(read.error());
  return first;
}

// A span that a restore or a forced recovery has lost cannot be read.
Result<Found> first_in(Reader& reader, const ReadOptions& options, Instant from, Instant to) {
  const auto dataset = reader.dataset();
  for (const auto& [after, through] : dataset->lost_spans()) {
    if (through < from || to <= after) continue;
    const Found first = TRY(first_in_whole(reader, options, std::min(from, after), after));
    if (first || to <= through) return first;
    from = through;
  }
  return first_in_whole(reader, options, from, to);
}

// It may be of a sensor that pictures leave out, since it was retired or has changed class.
Result<Found> last_record(Reader& reader, Instant stable, const ReadOptions& options) {
  const auto read = [&](auto done) {
    ReaderInside::of(reader).read_at(stable, options, true, done);
  };
  const Picture picture = TRY(reads::launch<Picture>(read).get());
  return picture.records->empty() ? Found() : Found(std::ranges::max(picture.records->stamp));
}

// Its holds, and whatever else its groups keep among expired time: a hold that was dropped stays
// for as long as a retention that has since grown.
Result<std::vector<EventHold>> spans_kept_apart(Reader& reader, const ReadOptions& options,
                                                Instant stable) {
  RangeQuery query = TRY(ReaderInside::of(reader).cover(stable, options)).range(stable, stable);
  query.lists_expired = true;
  storage::Spans expired;
  for (const reads::Part& part :
       TRY(ReaderInside::of(reader).gather(query, reads::terms_of(options)).get())) {
    if (const auto* page = std::get_if<RangeAnswer>(&part.answer.content.body))
      expired = storage::either(std::move(expired), page->expired);
  }
  std::vector<EventHold> spans = reader.fetch_dataset()->holds;
  for (std::size_t next = 1; next < expired.size(); ++next)
    spans.push_back({.from = expired[next - 1].to, .to = expired[next].from});
  return spans;
}

using Spans = reads::FirstRecordSearch::Spans;

Spans without_lost(const Spans& spans, const Dataset& dataset) {
  Spans left;
  for (auto [from, to] : spans) {
    for (const auto& [after, through] : dataset.lost_spans()) {
      if (through <= from || to <= after) continue;
      if (from < after) left.emplace_back(from, after);
      from = through;
    }
    if (from < to) left.emplace_back(from, to);
  }
  return left;
}

Result<Spans> readable_spans(Reader& reader, const ReadOptions& options, const Extent& extent,
                             reads::FirstRecordSearch& search) {
  Spans whole{{*extent.from(), *extent.last}};
  const auto dataset = reader.dataset();
  const bool may_have_holes = !first_in(reader, options, *extent.from(), *extent.last) &&
                              !TRY(spans_kept_apart(reader, options, extent.stable)).empty();
  if (!may_have_holes && without_lost(whole, *dataset) == whole) return whole;
  Spans spans;
  for (auto [from, to] :
       without_lost(may_have_holes ? TRY(search.kept_spans()) : whole, *dataset)) {
    to = std::min(to, *extent.last);
    if (from >= to) continue;
    const Result<Found> first = first_in_whole(reader, options, from, to);
    if (!first && first.error().code != ErrorCode::expired) return fail(first.error());
    if (first ? first->has_value() : to == extent.last)
      spans.emplace_back(first ? **first - 1ns : from, to);
  }
  return spans;
}

}  // namespace

Result<Extent> find_extent(Reader& reader, const Extent& earlier, Duration wait,
                           const std::vector<std::string>& classes,
                           const std::optional<std::vector<SensorId>>& sensors) {
  ReadOptions options{.sensors = sensors, .wait = wait, .classes = classes};
  Extent extent;
  extent.stable = std::min(TRY(reader.stable(options)), end_of_time - 1ns);
  options.classes_at = extent.stable;
  extent.last = TRY(last_record(reader, extent.stable, options));
  if (!extent.last) return extent;
  reads::FirstRecordSearch search(
      std::bind_front(first_in, std::ref(reader), options),
      [&] { return spans_kept_apart(reader, options, extent.stable); }, extent.stable);
  extent.first = TRY(search.run(earlier.first));
  if (extent.first) extent.spans = TRY(readable_spans(reader, options, extent, search));
  return extent;
}

}  // namespace freezeframe
