#include "history/reading/totals_view.h"

namespace freezeframe::storage {
namespace {

tl::unexpected<Error> contradiction() {
  return fail(ErrorCode::damaged, "its totals contradict its contents");
}

// With its length.
ByteSpan next_struct(codec::Reader& in) {
  return in.take(sizeof(std::uint32_t) + codec::Reader(in).next<std::uint32_t>());
}

class TotalsParser {
 public:
  // Follows the fields of a SensorTotals, of which an early index lacks the last.
  bool parse(codec::Reader& list, TotalsView& view) {
    codec::Reader in(list.take(list.next<std::uint32_t>()));
    in.get(view.child);
    in.get(view.sensor);
    get_layout(in);
    next_struct(in);  // The least key,
    next_struct(in);  // and the greatest.
    if (in.next<std::uint32_t>() != layout_.size()) return false;
    channels_.resize(layout_.size());
    for (ByteSpan& channel : channels_) channel = next_struct(in);
    view.layout = &layout_;
    view.channels = channels_;
    if (!in.at_end()) in.get(view.strip);
    if (!in.at_end()) in.get(view.bad);
    if (!in.at_end()) in.get(view.coverage);
    return list.ok() && in.ok();
  }

 private:
  // It is nearly always the last one again.
  void get_layout(codec::Reader& in) {
    const ByteSpan rest = codec::Reader(in).take(in.left());
    if (!layout_bytes_.empty() && rest.size() >= layout_bytes_.size() &&
        std::memcmp(rest.data(), layout_bytes_.data(), layout_bytes_.size()) == 0) {
      in.take(layout_bytes_.size());
      return;
    }
    in.get(layout_);
    layout_bytes_.assign(rest.data(), rest.data() + rest.size() - in.left());
  }

  Layout layout_;
  Bytes layout_bytes_;
  std::vector<ByteSpan> channels_;
};

}  // namespace

ChannelBounds TotalsView::bounds_of(std::size_t channel) const {
  codec::Reader in(channels[channel]);
  in.take(sizeof(std::uint32_t) + sizeof(Aggregate::count));
  return {in.next<double>(), in.next<double>()};
}

Result<> TotalsView::get(std::size_t channel, Aggregate& into) const {
  into.direction.reset();  // An early index has none.
  codec::Reader in(channels[channel]);
  in.get(into);
  if (!in.ok()) return contradiction();
  return {};
}

Result<> for_each_totals(TreeFile& index, const Selection& selection,
                         const std::function<Result<>(const TotalsView&)>& visit) {
  const FileContents& contents = index.contents();
  std::vector<std::size_t> bands = contents.bands_of(selection);
  std::erase_if(bands, [&](std::size_t band) { return !selects(selection, contents.bands[band]); });
  bool prefetched = false;
  const std::function<void()> prefetch = [&] {
    if (!std::exchange(prefetched, true)) index.prefetch(bands, 1);
  };
  TotalsParser parser;
  for (const std::size_t band : bands) {
    codec::Reader list(TRY(index.read(band, band + 1, prefetch))[0]);
    for (auto left = list.next<std::uint32_t>(); left > 0; --left) {
      TotalsView view;
      if (!parser.parse(list, view) || view.child >= contents.children.size() ||
          (view.strip && view.strip->size > contents.children[view.child].size)) {
        return contradiction();
      }
      TRY(visit(view));
    }
  }
  return {};
}

}  // namespace freezeframe::storage
