#include "history/keys/expired_counts.h"

#include <boost/range/adaptor/reversed.hpp>
#include <map>

namespace freezeframe::storage {
namespace {

// A shorter retention may expire weeks at once, and a full disk must not wait until they are read.
// A usual step is up to a minute, in which a busy group makes about 70 blocks.
constexpr std::size_t blocks_read_max = 128;

using CountId = std::pair<SensorId, std::uint32_t>;

class Search {
 public:
  Search(Expiry& expiry, BatchReader& reader)
      : expiry_(expiry), base_(expiry.tree.base()), reader_(reader) {}

  // What it has found by the time of an error is right.
  Result<> run() {
    const SensorTails tails = TRY(whole_tails());
    for (const SensorTails::Others& each : tails.others) {
      const Counts counts = tails.counts(each.sensor);
      for (const Count& count : counts.kept) add(each.sensor, count);
    }
    if (!sought_.empty()) take(TRY(picture_at(expiry_.horizon)));
    TRY(search_batches());
    if (sought_.empty() || !TRY(search_blocks()) || base_.expired_through() == beginning_of_time)
      return {};
    if (!sought_.empty()) take(TRY(picture_at(base_.expired_through())));
    for (const auto& [id, unused] : sought_) {
      if (const Key* before = base_.greatest_expired({id.first, id.second})) {
        found_.push_back(*before);
      }
    }
    return {};
  }

  std::vector<Key> found() && {
    std::ranges::sort(found_);
    return std::move(found_);
  }

 private:
  // They may lack a batch that reaches past the new base.
  Result<SensorTails> whole_tails() {
    std::vector<BatchRef> lacking = expiry_.batches;
    std::erase_if(lacking, [this](const BatchRef& batch) {
      return batch.number <= expiry_.tails.count(batch.stream);
    });
    SensorTails tails = expiry_.tails;
    TRY(tails.add(lacking, reader_));
    return tails;
  }

  void add(SensorId sensor, const Count& count) {
    const Key greatest{sensor, count.greatest.session, count.greatest.seq};
    if (is_automatic(greatest)) return;
    if (count.last.instant <= expiry_.horizon) {
      found_.push_back(greatest);
    } else if (count.first != beginning_of_time && count.first <= expiry_.horizon) {
      sought_[{sensor, greatest.session}];
    }
  }

  Selection sensors() const {
    std::vector<SensorId> sensors;
    for (const auto& [id, unused] : sought_) {
      if (sensors.empty() || sensors.back() != id.first) sensors.push_back(id.first);
    }
    return sensors;
  }

  void note(const Records& records) {
    for (std::size_t row = 0; row < records.size(); ++row) {
      const Key key{records.sensor[row], records.session[row], records.seq[row]};
      if (is_automatic(key) || records.stamp[row] > expiry_.horizon) continue;
      const auto count = sought_.find({key.sensor, key.session});
      if (count != sought_.end()) count->second = std::max(count->second, std::optional(key));
    }
  }

  // Stamps follow `seq`, so no earlier part of the history has a greater key than was noted.
  void settle() {
    std::erase_if(sought_, [this](const auto& count) {
      if (count.second) found_.push_back(*count.second);
      return count.second.has_value();
    });
  }

  void take(const Records& records) {
    note(records);
    settle();
  }

  Result<Records> picture_at(Instant at) {
    if (at == expiry_.next.at) return expiry_.next.latest.only(sensors()).rows();
    if (at == base_.at()) return TRY(Checkpoint::from(base_.checkpoint)).latest.rows();
    Records picture;
    TRY(expiry_.tree.with_block_at(at, [&](Block& block) -> Result<> {
      picture = TRY(block.picture(at, sensors()));
      return {};
    }));
    return picture;
  }

  // A batch may also have records from beneath the old base, where a block may have later ones.
  Result<> search_batches() {
    if (sought_.empty() || expiry_.horizon <= base_.at()) return {};
    for (const BatchRef& batch : expiry_.batches) {
      const Records& saved = TRY(reader_.read(batch))->saved;
      std::vector<std::uint32_t> rows;
      for (std::uint32_t row = 0; row < saved.size(); ++row) {
        if (saved.stamp[row] > base_.at()) rows.push_back(row);
      }
      Records above;
      above.append(saved, rows);
      note(above);
    }
    settle();
    return {};
  }

  // False if some were left unread.
  Result<bool> search_blocks() {
    std::vector<FileRef> blocks = TRY(expiry_.tree.list([this](const FileRef& ref) {
      return ref.to > base_.expired_through() && ref.from < expiry_.horizon;
    }));
    std::erase_if(blocks, [](const FileRef& ref) { return ref.level > 0; });
    std::size_t read = 0;
    for (const FileRef& ref : boost::adaptors::reverse(blocks)) {
      if (sought_.empty() || read++ == blocks_read_max) return false;
      TRY(expiry_.tree.open(ref, [this](TreeFile& file) -> Result<> {
        TRY(Block(file).scan(base_.expired_through(), expiry_.horizon, sensors(),
                             [this](const Records& records) {
                               note(records);
                               return true;
                             }));
        return {};
      }));
      settle();
    }
    return true;
  }

  Expiry& expiry_;
  const Base& base_;
  BatchReader& reader_;
  std::map<CountId, std::optional<Key>> sought_;  // With the greatest so far.
  std::vector<Key> found_;
};

}  // namespace

ExpiredCounts counts_after(Expiry expiry, BatchReader& reader) {
  if (expiry.horizon == expiry.tree.base().expired_through())
    return expiry.tree.base().expired_counts;
  if (expiry.tails.others.empty()) return {};
  Search search(expiry, reader);
  std::ignore = search.run();
  return {expiry.horizon, std::move(search).found()};
}

}  // namespace freezeframe::storage
