#include "snapshot/tree.h"

#include <map>

namespace freezeframe::storage {
namespace {

using TotalsBySensor = std::map<SensorId, std::vector<SensorTotals>>;

SensorTotals& totals_for(TotalsBySensor& all, std::uint32_t child, const Layout& layout, Key key) {
  std::vector<SensorTotals>& list = all[key.sensor];
  if (list.empty() || list.back().child != child || list.back().layout != layout) {
    list.push_back({child, key.sensor, layout, key, key, std::vector<Aggregate>(layout.size())});
  }
  return list.back();
}

Result<> total_block(TreeFile& file, std::uint32_t child, TotalsBySensor& all) {
  TRY(Block(file).scan(beginning_of_time, end_of_time, {}, [&](const Records& records) {
    for_each_stretch(records, [&](std::size_t first, std::size_t last) {
      SensorTotals& totals = totals_for(all, child, *records[first].layout, records[first].key);
      for (std::size_t row = first; row < last; ++row) {
        const Key key{totals.sensor, records.session[row], records.seq[row]};
        totals.least_key = std::min(totals.least_key, key);
        totals.greatest_key = std::max(totals.greatest_key, key);
      }
      aggregate(records, first, last, totals.channels.data());
    });
    return true;
  }));
  return {};
}

Result<> total_index(TreeFile& file, std::uint32_t child, TotalsBySensor& all) {
  const std::vector<SensorTotals> parts = TRY(read_totals(file, {}));
  for (const SensorTotals& part : parts) {
    SensorTotals& totals = totals_for(all, child, part.layout, part.least_key);
    totals.least_key = std::min(totals.least_key, part.least_key);
    totals.greatest_key = std::max(totals.greatest_key, part.greatest_key);
    for (std::size_t i = 0; i < part.channels.size(); ++i)
      totals.channels[i].merge(part.channels[i]);
  }
  return {};
}

// So that a week of a quiet sensor does not cost a week of blocks.
Result<std::vector<FileRef>> children_with(TreeFile& index, const Selection& selection) {
  const std::vector<FileRef>& children = index.contents().children;
  if (!selection || selection->size() > children.size()) return children;
  const std::vector<SensorTotals> all = TRY(read_totals(index, selection));
  std::vector<FileRef> found;
  for (std::uint32_t child = 0; child < children.size(); ++child) {
    if (std::ranges::count(all, child, &SensorTotals::child) > 0) found.push_back(children[child]);
  }
  return found;
}

}  // namespace

void aggregate(const Records& records, std::size_t first, std::size_t last, Aggregate* channels) {
  const ByteSpan values = records.values_of(first);
  const std::uint8_t* channel = values.data();
  for (const Field& field : records.layouts[records.layout[first]]) {
    (channels++)->add(field.type, channel, values.size(), last - first);
    channel += field.size;
  }
}

Result<std::vector<SensorTotals>> read_totals(TreeFile& index, const Selection& selection) {
  std::vector<SensorTotals> all;
  for (const std::size_t band : index.contents().bands_of(selection)) {
    if (!selects(selection, index.contents().bands[band])) continue;
    auto part = TRY(deserialize<std::vector<SensorTotals>>(TRY(index.read(band, band + 1))[0]));
    for (SensorTotals& totals : part) {
      if (totals.child >= index.contents().children.size() ||
          totals.channels.size() != totals.layout.size()) {
        return fail(ErrorCode::damaged, "its totals contradict its contents");
      }
      all.push_back(std::move(totals));
    }
  }
  return all;
}

Result<> Tree::open(const FileRef& ref, const std::function<Result<>(TreeFile&)>& use) {
  damaged_.reset();
  Result<TreeFile> file = TreeFile::open(folder_, ref);
  Result<> used = file ? use(*file) : fail(file.error());
  // A file further down may have been blamed already, and a bad query is no file's fault.
  if (used || damaged_ || used.error().code == ErrorCode::usage) return used;
  damaged_ = ref;
  return fail(ErrorCode::damaged, "{}: {}", folder_.path_of(file_name(ref.name)),
              used.error().message);
}

Result<bool> Tree::walk(const Wanted& wanted, const Visit& visit, const Selection& selection) {
  return walk(base_->roots, wanted, visit, selection);
}

Result<bool> Tree::walk(const std::vector<FileRef>& files, const Wanted& wanted, const Visit& visit,
                        const Selection& selection) {
  bool more = true;
  for (auto ref = files.begin(); more && ref != files.end(); ++ref) {
    if (!wanted(*ref) || !base_->keeps(*ref)) continue;
    TRY(open(*ref, [&](TreeFile& file) -> Result<> {
      Block block(file);
      more = TRY(ref->level == 0
                     ? visit(*ref, block)
                     : walk(TRY(children_with(file, selection)), wanted, visit, selection));
      return {};
    }));
  }
  return more;
}

Result<> Tree::with_block_at(Instant at, const std::function<Result<>(Block&)>& use) {
  const bool passed_all =
      TRY(walk([&](const FileRef& ref) { return ref.from <= at && at <= ref.to; },
               [&](const FileRef&, Block& block) -> Result<bool> {
                 TRY(use(block));
                 return false;
               }));
  if (passed_all) return fail(ErrorCode::unavailable, "{} has no such block", folder_.path);
  return {};
}

Result<std::vector<FileRef>> Tree::list(const Wanted& wanted) {
  std::vector<FileRef> found;
  TRY(list(base_->roots, wanted, found));
  return found;
}

Result<> Tree::list(const std::vector<FileRef>& files, const Wanted& wanted,
                    std::vector<FileRef>& found) {
  for (const FileRef& ref : files) {
    if (!base_->keeps(ref) || !wanted(ref)) continue;
    if (ref.level > 0) {
      TRY(open(ref, [&](TreeFile& file) { return list(file.contents().children, wanted, found); }));
    }
    found.push_back(ref);
  }
  return {};
}

Result<FileRef> Tree::write_index(std::span<const FileRef> children) {
  TotalsBySensor all;
  TimeSpan rejected;
  for (std::uint32_t child = 0; child < children.size(); ++child) {
    const auto total = children[child].level == 0 ? total_block : total_index;
    TRY(open(children[child], [&](TreeFile& file) { return total(file, child, all); }));
    rejected.cover(children[child].rejected);
  }
  TreeFileWriter index;
  index.contents.from = children.front().from;
  index.contents.to = children.back().to;
  index.contents.children.assign(children.begin(), children.end());
  for (const auto& [sensor, totals] : all) {
    index.contents.bands.push_back(sensor);
    codec::Writer(index.bytes()).put(totals);
    index.end_part();
  }
  return index.save(folder_, children.front().level + 1, rejected);
}

}  // namespace freezeframe::storage
