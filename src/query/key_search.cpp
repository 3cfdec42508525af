// Finding the verdicts of keys: among the saved records first, then in the late log.
#include <bitset>
#include <map>
#include <set>

#include "history/index.h"
#include "query/answers.h"

namespace freezeframe::storage {
namespace {

Key key_of(const Records& records, std::size_t row) {
  return {records.sensor[row], records.session[row], records.seq[row]};
}

class KeySearch {
 public:
  KeySearch(Sources& sources, BatchReader& reader, const std::vector<Key>& keys, TimeSpan span)
      : sources_(sources),
        reader_(reader),
        sought_(keys.begin(), keys.end()),
        after_(span.least - 1ns),
        through_(span.greatest) {
    for (const Key& key : keys) likely_.set(raw(key.sensor) % likely_.size());
  }

  Result<FoundKeys> run() {
    std::ranges::sort(sources_.batches, std::greater(), &BatchRef::reach);
    TRY(search_log(&BatchRef::stamps, [this](const auto& content) { take_saved(content.saved); }));
    TRY(search_files(sources_.tree.base().roots));
    TRY(search_log(&BatchRef::rejected, [this](const BatchContent& content) {
      take_rejected(content.rejected, content.reasons);
    }));
    TRY(search_late_parts());
    // A retry with other values is a conflict, but the key's verdict is the one that it clashed
    // with.
    for (const auto& [key, row] : conflict_rows_) {
      if (sought_.erase(key) > 0) add_rejected(conflicts_[row], Verdict::conflict);
    }
    TRY(find_expired());
    return std::move(found_);
  }

 private:
  template <class Take>
  Result<> search_log(TimeSpan BatchRef::*span, Take take) {
    for (const BatchRef& batch : sources_.batches) {
      if (sought_.empty()) break;
      if ((batch.*span).meets(after_, through_)) take(*TRY(reader_.read(batch)));
    }
    return {};
  }

  void take_saved(const Records& records) {
    for (std::size_t row = 0; row < records.size(); ++row) {
      if (!likely_[raw(records.sensor[row]) % likely_.size()]) continue;
      if (sought_.erase(key_of(records, row)) > 0) found_.saved.push_back(records[row]);
    }
  }

  void take_rejected(const Records& records, const std::vector<Verdict>& reasons) {
    for (std::size_t row = 0; row < records.size(); ++row) {
      const Key key = key_of(records, row);
      if (reasons[row] != Verdict::conflict) {
        if (sought_.erase(key) > 0) add_rejected(records[row], reasons[row]);
      } else if (sought_.contains(key) && conflict_rows_.emplace(key, conflicts_.size()).second) {
        conflicts_.push_back(records[row]);
      }
    }
  }

  void add_rejected(const Record& record, Verdict reason) {
    found_.rejected.push_back(record);
    found_.reasons.push_back(reason);
  }

  Selection sensors() const {
    std::vector<SensorId> sensors;
    for (const Key& key : sought_) {
      if (sensors.empty() || sensors.back() != key.sensor) sensors.push_back(key.sensor);
    }
    return sensors;
  }

  Result<> search_files(const std::vector<FileRef>& files) {
    for (auto ref = files.rbegin(); ref != files.rend() && !sought_.empty(); ++ref) {
      if (ref->to <= after_ || ref->from >= through_ || !sources_.tree.base().keeps(*ref)) continue;
      if (!reader_.may_block()) return would_block();
      TRY(sources_.tree.open(*ref, [&](TreeFile& file) {
        return ref->level == 0 ? search_block(file) : search_index(file);
      }));
    }
    return {};
  }

  Result<> search_block(TreeFile& file) {
    TRY(Block(file).scan(after_, through_, sensors(), [this](const Records& records) {
      take_saved(records);
      return !sought_.empty();
    }));
    return {};
  }

  Result<> search_index(TreeFile& file) {
    std::set<std::uint32_t> likely;
    const std::vector<SensorTotals> all = TRY(read_totals(file, sensors()));
    for (const SensorTotals& totals : all) {
      const auto key = sought_.lower_bound(totals.least_key);
      if (key != sought_.end() && *key <= totals.greatest_key) likely.insert(totals.child);
    }
    std::vector<FileRef> children;
    children.reserve(likely.size());
    for (const std::uint32_t child : likely) children.push_back(file.contents().children[child]);
    return search_files(children);
  }

  Result<> search_late_parts() {
    const auto wanted = [this](const FileRef& ref) {
      return !sought_.empty() && ref.rejected.meets(after_, through_);
    };
    if (std::ranges::none_of(sources_.tree.base().roots, wanted)) return {};
    if (!reader_.may_block()) return would_block();
    Records records;
    std::vector<Verdict> reasons;
    TRY(sources_.tree.walk(wanted, [&](const FileRef&, Block& block) -> Result<bool> {
      TRY(block.late(records, reasons));
      take_rejected(records, reasons);
      return true;
    }));
    return {};
  }

  void expire_through(Key last) {
    const auto first = sought_.lower_bound({last.sensor});
    const auto end = sought_.upper_bound(last);
    found_.expired.insert(found_.expired.end(), first, end);
    sought_.erase(first, end);
  }

  // A key has expired if its sensor had got past it by the horizon.
  Result<> find_expired() {
    for (const Key& last : sources_.tree.base().lapsed) expire_through(last);
    const Instant horizon = sources_.tree.base().horizon;
    if (sought_.empty() || after_ >= horizon || horizon == beginning_of_time) return {};
    // The horizon is never above the base, so the picture there needs no batch.
    std::vector<BatchRef> batches = std::exchange(sources_.batches, {});
    Result<Records> taken = picture_at(sources_, reader_, {horizon, sensors()});
    sources_.batches = std::move(batches);
    const Records picture = TRY(std::move(taken));
    for (std::size_t row = 0; row < picture.size(); ++row) {
      expire_through(key_of(picture, row));
    }
    return {};
  }

  Sources& sources_;
  BatchReader& reader_;
  std::set<Key> sought_;
  std::bitset<4096> likely_;  // By sensor. Most rows are of others.
  const Instant after_;
  const Instant through_;
  FoundKeys found_;
  Records conflicts_;
  std::map<Key, std::size_t> conflict_rows_;
};

}  // namespace

Result<FoundKeys> search_keys(Sources& sources, BatchReader& reader, const std::vector<Key>& keys,
                              TimeSpan span) {
  return KeySearch(sources, reader, keys, span).run();
}

}  // namespace freezeframe::storage
