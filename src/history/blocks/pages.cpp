#include "history/blocks/pages.h"

#include "base/check.h"

namespace freezeframe::storage {
namespace {

bool is_picked(std::span<const PickedChannel> picks, std::size_t channel) {
  return picks.empty() || std::ranges::count(picks, channel, &PickedChannel::channel) > 0;
}

tl::unexpected<Error> mismatch(const SensorRun& run) {
  return fail(ErrorCode::damaged, "a run of sensor {} does not match its checksums",
              raw(run.sensor));
}

}  // namespace

void add_ranges(const SensorRun& run, std::span<const PickedChannel> picks,
                std::vector<ByteSpan>& ranges) {
  CHECK(!run.head.empty(), "a run of the first format has no checksum of its own");
  const auto add = [&](ByteSpan range) {
    if (ranges.empty() || std::to_address(ranges.back().end()) != range.data())
      return ranges.push_back(range);
    ranges.back() = {ranges.back().data(), ranges.back().size() + range.size()};
  };
  add(run.head);
  codec::Reader pages(run.pages);
  codec::Reader list(run.page_list);
  for (std::size_t channel = 0; !list.at_end(); ++channel) {
    const ByteSpan page = pages.take(PageEntry::next(list).size);
    if (!page.empty() && is_picked(picks, channel)) add(page);
  }
}

Result<SensorRun> next_sent_run(codec::Reader& sent, const ChannelPlan& plan) {
  SensorRun run = TRY(RunCodec::next_head(sent)).first;
  constexpr std::size_t checksum_size = sizeof(PageEntry::checksum);
  if (run.head.empty() || page_checksum(run.head.first(run.head.size() - checksum_size)) !=
                              load<std::uint32_t>(run.head.last(checksum_size).data())) {
    return mismatch(run);
  }
  const std::span<const PickedChannel> picks = run_for(plan, run.sensor).picks;
  codec::Reader pages = sent;
  codec::Reader list(run.page_list);
  for (std::size_t channel = 0; !list.at_end(); ++channel) {
    const PageEntry entry = PageEntry::next(list);
    if (is_picked(picks, channel) && page_checksum(pages.take(entry.size)) != entry.checksum)
      return mismatch(run);
  }
  if (!pages.ok() || !list.ok()) return mismatch(run);
  run.pages = sent.take(sent.left() - pages.left());
  run.has_all_pages = picks.empty();
  return run;
}

}  // namespace freezeframe::storage
