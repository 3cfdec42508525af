#include "history/blocks/pages.h"

namespace freezeframe::storage {
namespace {

// Ask about the channels in rising order.
class PickCursor {
 public:
  explicit PickCursor(std::span<const PickedChannel> picks) : picks_(picks), all_(picks.empty()) {}

  bool has(std::size_t channel) {
    while (!picks_.empty() && picks_.front().channel < channel) picks_ = picks_.subspan(1);
    return all_ || (!picks_.empty() && picks_.front().channel == channel);
  }

 private:
  std::span<const PickedChannel> picks_;
  const bool all_;
};

tl::unexpected<Error> mismatch(const SensorRun& run) {
  return fail(ErrorCode::damaged, "a run of sensor {} does not match its checksums",
              raw(run.sensor));
}

}  // namespace

std::size_t append_sent_run(const SensorRun& run, const Layout& layout,
                            std::span<const PickedChannel> picks, Bytes& sent) {
  const auto append = [&](ByteSpan bytes) { sent.insert(sent.end(), bytes.begin(), bytes.end()); };
  if (picks.empty()) {
    append({run.head.data(), run.head.size() + run.pages.size()});
    return size_of(layout);
  }
  append(run.head);
  codec::Reader pages(run.pages);
  codec::Reader list(run.page_list);
  PickCursor picked(picks);
  std::size_t record_size = 0;
  for (std::size_t channel = 0; channel < layout.size(); ++channel) {
    const ByteSpan page = list.at_end() ? ByteSpan() : pages.take(PageEntry::next(list).size);
    if (!picked.has(channel)) continue;
    append(page);
    record_size += layout[channel].size;
  }
  return record_size;
}

Result<SensorRun> next_sent_run(codec::Reader& sent, const ChannelPlan& plan, bool has_checksums) {
  SensorRun run = TRY(RunCodec::next_head(sent)).first;
  if (run.has_checksums != has_checksums) return mismatch(run);
  if (!has_checksums) return run;
  constexpr std::size_t checksum_size = sizeof(PageEntry::checksum);
  if (page_checksum(run.head.first(run.head.size() - checksum_size)) !=
      load<std::uint32_t>(run.head.last(checksum_size).data())) {
    return mismatch(run);
  }
  const std::span<const PickedChannel> picks = run_for(plan, run.sensor).picks;
  PickCursor picked(picks);
  codec::Reader pages = sent;
  codec::Reader list(run.page_list);
  for (std::size_t channel = 0; !list.at_end(); ++channel) {
    const PageEntry entry = PageEntry::next(list);
    if (picked.has(channel) && page_checksum(pages.take(entry.size)) != entry.checksum)
      return mismatch(run);
  }
  if (!pages.ok() || !list.ok()) return mismatch(run);
  run.pages = sent.take(sent.left() - pages.left());
  run.has_all_pages = picks.empty();
  return run;
}

Result<> get_stamps(const SensorRun& run, RunColumns& into) {
  into.count = run.count;
  into.carried = run.carried;
  codec::Reader in(run.columns);
  get_packed(in, run.count, into.stamps);
  if (!in.ok()) return fail(ErrorCode::damaged, "a run's stamps are malformed");
  return {};
}

}  // namespace freezeframe::storage
