#include "history/blocks/index.h"

#include <map>

#include "base/check.h"
#include "history/blocks/block_totals.h"
#include "history/reading/remote_files.h"

namespace freezeframe::storage {
namespace {

using TotalsBySensor = std::map<SensorId, std::vector<SensorTotals>>;

bool fits(const SensorTotals& totals, const std::vector<FileRef>& children) {
  if (totals.child >= children.size() || totals.channels.size() != totals.layout.size()) {
    return false;
  }
  return !totals.strip || totals.strip->size <= children[totals.child].size;
}

Result<> total_band_of_index(TreeFile& file, std::size_t number, std::uint32_t child,
                             TotalsBySensor& all) {
  const std::vector<SensorTotals> parts =
      TRY(read_totals(file, std::vector{file.contents().bands[number]}));
  for (const SensorTotals& part : parts) {
    std::vector<SensorTotals>& list = all[part.sensor];
    if (list.empty() || list.back().child != child || list.back().layout != part.layout) {
      list.emplace_back(no_totals(part.layout, part.least_key)).child = child;
    }
    SensorTotals& totals = list.back();
    totals.least_key = std::min(totals.least_key, part.least_key);
    totals.greatest_key = std::max(totals.greatest_key, part.greatest_key);
    totals.bad = totals.bad && part.bad ? std::optional(*totals.bad + *part.bad) : std::nullopt;
    if (!part.coverage) totals.coverage.reset();
    if (totals.coverage) totals.coverage->extend(*part.coverage);
    for (std::size_t i = 0; i < part.channels.size(); ++i) {
      totals.channels[i].merge(part.channels[i]);
    }
  }
  return {};
}

// A child of the index that is being written, and how many of its bands have been added up.
struct Source {
  TreeFile file;
  std::shared_ptr<const BlockTotals> known;
  std::size_t done = 0;

  // The least sensor that may still be to come; above any id at the end.
  std::uint64_t next() const {
    const std::vector<SensorId>& bands = file.contents().bands;
    return done < bands.size() ? raw(bands[done]) : UINT64_MAX;
  }
};

Result<> total_band_of_block(Source& source, std::size_t number, std::uint32_t child,
                             std::size_t strip_records, TotalsBySensor& all) {
  std::vector<SensorTotals> band = TRY(
      source.known ? source.known->band(number) : total_band(source.file, number, strip_records));
  for (SensorTotals& totals : band) {
    totals.child = child;
    all[totals.sensor].push_back(std::move(totals));
  }
  return {};
}

void write_before(std::uint64_t sensor, TotalsBySensor& all, TreeFileWriter& index) {
  for (; !all.empty() && raw(all.begin()->first) < sensor; all.erase(all.begin())) {
    auto& [id, totals] = *all.begin();
    std::ranges::stable_sort(totals, {}, &SensorTotals::child);
    index.contents.bands.push_back(id);
    codec::Writer(index.bytes()).put(totals);
    index.end_part();
  }
}

}  // namespace

bool have_strips(const std::vector<SensorTotals>& all) {
  return std::ranges::all_of(all, [](const auto& totals) { return totals.strip.has_value(); });
}

Result<std::vector<SensorTotals>> read_totals(TreeFile& index, const Selection& selection) {
  std::vector<std::size_t> bands = index.contents().bands_of(selection);
  std::erase_if(bands,
                [&](auto band) { return !selects(selection, index.contents().bands[band]); });
  if (bands.size() > 1) index.prefetch(bands, 1);
  std::vector<SensorTotals> all;
  for (const std::size_t band : bands) {
    auto part = TRY(deserialize<std::vector<SensorTotals>>(TRY(index.read(band, band + 1))[0]));
    for (SensorTotals& totals : part) {
      if (!fits(totals, index.contents().children)) {
        return fail(ErrorCode::damaged, "its totals contradict its contents");
      }
      all.push_back(std::move(totals));
    }
  }
  return all;
}

Result<std::vector<std::vector<SensorTotals>>> read_totals_by_child(TreeFile& index,
                                                                    const Selection& selection) {
  std::vector<SensorTotals> all = TRY(read_totals(index, selection));
  std::vector<std::vector<SensorTotals>> by_child(index.contents().children.size());
  for (SensorTotals& totals : all) by_child[totals.child].push_back(std::move(totals));
  return by_child;
}

Result<FileRef> write_index(Tree& tree, std::span<const FileRef> children,
                            std::size_t strip_records, const FileCache<BlockTotals>* known) {
  CHECK(!children.empty() && std::ranges::is_sorted(children, {}, &FileRef::from),
        "an index lists its children in order of time");
  std::vector<Source> sources;
  TimeSpan rejected;
  for (const FileRef& child : children) {
    TRY(tree.open(child, [&](TreeFile& file) -> Result<> {
      sources.push_back({std::move(file), known != nullptr ? known->find(child.name) : nullptr});
      return {};
    }));
    rejected.cover(child.rejected);
  }
  TreeFileWriter index;
  // Strips are read without their block's table of contents, so this one must refuse in its place.
  for (const Source& source : sources)
    index.contents.version = std::max(index.contents.version, source.file.contents().version);
  index.contents.from = children.front().from;
  index.contents.to = children.back().to;
  index.contents.children.assign(children.begin(), children.end());
  // The children are read side by side, so only a band of each is ever held as totals.
  for (TotalsBySensor all;;) {
    const auto least = std::ranges::min_element(sources, {}, &Source::next);
    write_before(least->next(), all, index);
    if (least->next() == UINT64_MAX) break;
    const auto child = static_cast<std::uint32_t>(least - sources.begin());
    const std::size_t band = least->done++;
    TRY(tree.blame(children[child],
                   children[child].level == 0
                       ? total_band_of_block(*least, band, child, strip_records, all)
                       : total_band_of_index(least->file, band, child, all)));
  }
  return index.save(tree.folder(), children.front().level + 1, rejected);
}

Result<File*> StripReader::file_of(std::uint32_t child) {
  if (!files_[child]) files_[child] = TRY(open_file(tree_.folder(), blocks_[child]));
  return files_[child].get();
}

void StripReader::expect(std::uint32_t child, const Strip& strip) {
  const Result<File*> file = file_of(child);
  if (file) (*file)->prefetch(strip.offset, strip.size);
}

Result<> StripReader::scan_stored(std::uint32_t child, const Strip& strip, SensorId sensor,
                                  const std::function<Result<>(SensorRun&)>& take) {
  const auto scan = [&]() -> Result<> {
    if (bytes_.size() < strip.size) bytes_.resize(strip.size);
    const std::span<std::uint8_t> bytes = std::span(bytes_).first(strip.size);
    TRY(read_exactly(*TRY(file_of(child)), strip.offset, bytes));
    if (checksum(bytes) != strip.checksum) {
      return fail(ErrorCode::damaged, "the checksum of the strip at byte {} does not match",
                  strip.offset);
    }
    for (codec::Reader tiles(bytes); !tiles.at_end();) {
      SensorRun run = TRY(RunCodec::next(tiles));
      // A record that is only carried may have an earlier layout.
      if (run.sensor == sensor && !(run.carried && run.count == 1)) TRY(take(run));
    }
    return {};
  };
  return tree_.blame(blocks_[child], scan());
}

Result<> StripReader::read(const SensorTotals& totals, Instant after, Instant through,
                           Records& into) {
  const std::uint32_t layout = into.intern(totals.layout);
  return scan_stored(totals.child, *totals.strip, totals.sensor, [&](SensorRun& run) {
    run.layout = layout;
    return codec_.get_range(run, after, through, into);
  });
}

}  // namespace freezeframe::storage
