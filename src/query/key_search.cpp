#include "query/key_search.h"

#include <boost/range/adaptor/reversed.hpp>
#include <map>

#include "history/blocks/index.h"
#include "history/late/late_log.h"
#include "query/answers.h"
#include "wire/frame_keys.h"

namespace freezeframe::storage {
namespace {

// Each costs a picture. An older hold has one only while some key may have been passed in it.
constexpr std::size_t holds_described_whole = 32;

// A key's neighbours are sought this far on either side.
constexpr std::uint64_t neighbours_within = 1024;

// The runs with the keys around them, which are fewer if the runs are many.
KeyRuns with_neighbours(const KeyRuns& runs) {
  const std::uint64_t margin =
      std::clamp<std::uint64_t>(keys_asked_max / 2 / runs.size(), 1, neighbours_within);
  KeyRuns wide;
  for (const KeyRun& run : runs) {
    Key first = run.first;
    first.seq -= std::min(first.seq, margin);
    const std::uint64_t last = run.last().seq + std::min(margin, UINT64_MAX - run.last().seq);
    if (wide.empty() || first > wide.back().last()) wide.push_back({first});
    wide.back().count = last - wide.back().first.seq + 1;
  }
  return wide;
}

// Whether a picture with these keys shows that the key's count had yet to get to it.
bool comes_after(const Key& key, const std::vector<Key>& latest) {
  const auto last = std::ranges::lower_bound(latest, key.sensor, {}, &Key::sensor);
  return last == latest.end() || last->sensor != key.sensor ||
         (is_of_one_count(*last, key) && *last < key);
}

// A hold's latest key tells nothing if its count had passed all the keys by an earlier hold's end.
void drop_superseded(std::vector<Key>& latest, const std::vector<Key>& earlier,
                     const KeyRuns& keys) {
  std::erase_if(latest, [&](const Key& key) {
    const auto is_of_its_count = [&](const Key& other) {
      return other.sensor == key.sensor && is_of_one_count(other, key);
    };
    const auto before = std::ranges::lower_bound(earlier, key.sensor, {}, &Key::sensor);
    if (before == earlier.end() || !is_of_its_count(*before)) return false;
    const auto above = std::ranges::upper_bound(keys, *before, {}, &KeyRun::last);
    return above == keys.end() || !is_of_its_count(above->last());
  });
}

// Stamps follow `seq`. So if a key was saved, and its count passed it within a hold, it is kept.
class PassedInHold {
 public:
  // The key was saved in the hold, or is its sensor's latest at either end of that.
  void add(const Key& key) {
    if (is_automatic(key)) return;
    auto& [least, greatest] =
        counts_.try_emplace({key.sensor, key.session}, key.seq, key.seq).first->second;
    least = std::min(least, key.seq);
    greatest = std::max(greatest, key.seq);
  }

  bool has(const Key& key, bool count_began_in_it) const {
    const auto count = counts_.find({key.sensor, key.session});
    return count != counts_.end() && key.seq < count->second.second &&
           (count_began_in_it || key.seq > count->second.first);
  }

 private:
  std::map<std::pair<SensorId, std::uint32_t>, std::pair<std::uint64_t, std::uint64_t>> counts_;
};

// Which of a sensor's keys may have had a verdict that has expired. None that has is left out.
class Passed {
 public:
  // `latest` is its last saved record at the horizon.
  Passed(const Base& base, SensorId sensor, std::optional<Key> latest)
      : base_(base), latest_(latest), all_(base.sensor_tails.all_of(sensor)) {
    const auto is_of_unknown_age = [](const Count& count) {
      return count.first == beginning_of_time;
    };
    if (std::ranges::any_of(all_.counts.kept, is_of_unknown_age)) {
      unlisted_through_ = base.sensor_tails.tail(sensor).value().last_key;
    }
    const Key automatic{sensor, 0, automatic_seq_min};
    const Counts others = base.sensor_tails.tail(sensor).value_or(SensorTail()).counts;
    if (const Count* count = others.find(automatic);
        count && count->first <= base.expired_through())
      overtaking_through_ = count->greatest.seq;
  }

  bool has(const Key& key) const {
    if (base_.has_lapsed(key)) return true;
    if (!latest_) return false;
    const Count* count = all_.counts.find(key);
    if (count == nullptr && key <= unlisted_through_) return true;
    const bool of_latest = is_of_one_count(key, *latest_);
    if ((of_latest || unlisted_through_) && key <= *latest_) return true;
    if (const Key* greatest = base_.greatest_expired(key)) return key.seq <= greatest->seq;
    if (is_automatic(key) && key.seq <= overtaking_through_) return true;
    if (!of_latest && (count == nullptr || key.seq <= count->greatest.seq) && is_forgotten(key))
      return true;
    // A count that goes on past the horizon had got no further than its latest record there.
    return count != nullptr && key.seq <= count->greatest.seq &&
           (of_latest ? count->last.instant : count->first) <= base_.expired_through();
  }

 private:
  // Whether its count may have been forgotten with a record that has expired.
  bool is_forgotten(const Key& key) const {
    const bool latest_too = !is_automatic(*latest_) && all_.counts.find(*latest_) == nullptr;
    return !is_automatic(key) &&
           all_.forgotten.began_by(key.session, base_.expired_through(),
                                   latest_too ? std::optional(latest_->session) : std::nullopt);
  }

  const Base& base_;
  std::optional<Key> latest_;
  SensorTails::Others all_;
  std::optional<Key> unlisted_through_;   // An earlier release listed no counts.
  std::uint64_t overtaking_through_ = 0;  // Automatic keys up to this may be before lower ones.
};

class KeySearch {
 public:
  // The records go to `verdicts`, unless that is null.
  KeySearch(Sources& sources, BatchReader& reader, const KeySought& sought, FoundKeys* verdicts)
      : sources_(sources),
        reader_(reader),
        keys_(sought.keys),
        span_{sought.since, sought.until},
        after_(sought.since - 1ns),
        paced_(sought.paced),
        verdicts_(verdicts),
        found_(keys_.size()),
        fingerprints_(sought.with_fingerprints ? keys_.size() : 0),
        left_(keys_.size()) {}

  Result<FoundRuns> run() {
    TRY(search_log());
    TRY(search_files(sources_.tree.base().roots));
    TRY(search_late_log());
    const Base& base = sources_.tree.base();
    const std::vector<Key> latest = TRY(keys_at_horizon());
    FoundRuns runs;
    std::size_t place = 0;
    for (const KeyRun& run : keys_.runs()) {
      list_known(run, place, runs);
      list_expired(run, place, latest, runs);
      place += run.count;
    }
    if (!runs.expired.empty()) TRY(describe_kept(runs.expired, runs.retained));
    if (!runs.retained.held.empty()) TRY(list_unjudged(runs));
    for (const SensorId sensor : sensors_left())
      std::ranges::copy(base.early_lapses_of(sensor), std::back_inserter(runs.retained.early));
    return runs;
  }

 private:
  // Here and below, `place` is that of the run's first key.
  void list_known(const KeyRun& run, std::size_t place, FoundRuns& runs) const {
    const std::span found = std::span(found_).subspan(place, run.count);
    for (auto first = found.begin(); (first = std::find(first, found.end(), 1)) != found.end();) {
      const std::size_t nth = first - found.begin();
      const std::size_t count = std::find(first, found.end(), 0) - first;
      append_key(runs.known, {run.first.sensor, run.first.session, run.first.seq + nth});
      runs.known.back().count += count - 1;
      first += static_cast<std::ptrdiff_t>(count);
      if (fingerprints_.empty()) continue;
      runs.fingerprints.resize(runs.known.size());
      for (const std::uint64_t each : std::span(fingerprints_).subspan(place + nth, count))
        runs.fingerprints.back() += each;
    }
  }

  void list_expired(const KeyRun& run, std::size_t place, const std::vector<Key>& latest,
                    FoundRuns& runs) const {
    if (left_ == 0 || std::ranges::count(std::span(found_).subspan(place, run.count), 0) == 0)
      return;
    const Base& base = sources_.tree.base();
    const SensorId sensor = run.first.sensor;
    const auto last = std::ranges::lower_bound(latest, sensor, {}, &Key::sensor);
    const bool any_expired = last != latest.end() && last->sensor == sensor;
    const Passed passed(base, sensor, any_expired ? std::optional(*last) : std::nullopt);
    for (Key key = run.first; key.seq - run.first.seq < run.count; ++key.seq) {
      if (found_[place++] != 0) continue;
      const bool has_lapsed = contains(base.lapsed_runs, key);
      if (has_lapsed) append_key(runs.retained.lapsed, key);
      if (has_lapsed || passed.has(key)) append_key(runs.expired, key);
    }
  }

  bool tick_off(std::size_t place, const Record& record, Verdict verdict) {
    if (found_[place] != 0) return false;
    if (!fingerprints_.empty()) {
      fingerprints_[place] =
          fingerprint_of(record.time, record.flags, record.values, verdict == Verdict::future);
    }
    found_[place] = 1;
    --left_;
    return true;
  }

  // A standby asks about every record, and mostly needs only the heads of their streaks.
  bool take_saved(const BatchView& batch) {
    std::size_t hint = 0;
    batch.for_each_streak({}, [&](const Streak& streak) {
      keys_.match(streak, hint, [&](std::size_t nth, std::size_t place, std::size_t count) {
        if (verdicts_ == nullptr && fingerprints_.empty()) {
          for (std::uint8_t& found : std::span(found_).subspan(place, count))
            left_ -= 1 - std::exchange(found, 1);
          return;
        }
        for (; count > 0; --count, ++nth) {
          if (tick_off(place++, streak[nth], Verdict::saved) && verdicts_ != nullptr)
            verdicts_->saved.push_back(streak[nth]);
        }
      });
    });
    return left_ > 0;
  }

  bool take_saved(const Records& records) {
    rows_.clear();
    keys_.match(records, [&](std::uint32_t row, std::size_t place) {
      if (tick_off(place, records[row], Verdict::saved)) rows_.push_back(row);
    });
    if (verdicts_ != nullptr) verdicts_->saved.append(records, rows_);
    return left_ > 0;
  }

  Result<> search_log() {
    std::ranges::sort(sources_.batches, std::greater(), &BatchRef::reach);
    for (const BatchRef& batch : sources_.batches) {
      if (!take_saved(*TRY(reader_.view(batch)))) return {};
    }
    for (const auto& section : boost::adaptors::reverse(sources_.saved)) {
      if (TRY(section->outline(reader_))->sensors_with(keys_).empty()) continue;
      for (const Section::Member& member : boost::adaptors::reverse(section->members())) {
        if (!member.times.meets(after_, span_.greatest)) continue;
        if (!take_saved(*TRY(section->view(member, reader_)))) return {};
      }
    }
    return {};
  }

  std::vector<SensorId> sensors_left() const {
    std::vector<SensorId> sensors;
    auto first = found_.begin();
    for (const KeyRun& run : keys_.runs()) {
      const auto end = first + static_cast<std::ptrdiff_t>(run.count);
      if ((sensors.empty() || sensors.back() != run.first.sensor) &&
          std::find(first, end, 0) != end) {
        sensors.push_back(run.first.sensor);
      }
      first = end;
    }
    return sensors;
  }

  Result<> search_files(const std::vector<FileRef>& roots) {
    if (left_ == 0 || roots.empty()) return {};
    const Selection sensors = sensors_left();
    for (const FileRef& root : boost::adaptors::reverse(roots))
      TRY(search_file(root, sensors, true));
    return {};
  }

  // An outline takes a reading of the whole file, and pays for itself in later searches. So for a
  // few sensors one is made only of a root, and only if nothing live is waiting.
  Result<> search_file(const FileRef& ref, Selection sensors, bool is_root) {
    if (left_ == 0 || sensors->empty() || ref.to <= after_ || ref.from >= span_.greatest ||
        !sources_.tree.base().keeps(ref)) {
      return {};
    }
    if (!reader_.may_block()) return would_block();
    FileCache<Outline>& cache = sources_.caches->tree;
    std::shared_ptr<const Outline> outline = cache.find(ref.name);
    if (outline && outline->sensors_with(keys_).empty()) return {};
    return sources_.tree.open(ref, [&](TreeFile& file) -> Result<> {
      if (!outline && (!is_narrow(sensors) || (is_root && paced_))) {
        outline = cache.add(ref.name,
                            TRY(ref.level == 0 ? outline_of(Block(file)) : outline_of(file, {})));
      }
      if (ref.level == 0) {
        if (outline) sensors = outline->sensors_with(keys_);
        TRY(Block(file).scan(after_, span_.greatest, sensors,
                             [this](const Records& records) { return take_saved(records); }));
        return {};
      }
      if (!outline) outline = std::make_shared<Outline>(TRY(outline_of(file, sensors)));
      const std::vector<FileRef>& children = file.contents().children;
      for (auto child = static_cast<std::uint32_t>(children.size()); child-- > 0;) {
        TRY(search_file(children[child], outline->sensors_with(keys_, child), false));
      }
      return {};
    });
  }

  static Result<Outline> outline_of(Block block) {
    OutlineBuilder builder;
    TRY(block.scan(beginning_of_time, end_of_time, {}, [&](const Records& records) {
      builder.add_keys(records);
      return true;
    }));
    return builder.finish();
  }

  static Result<Outline> outline_of(TreeFile& index, const Selection& sensors) {
    Outline outline;
    const std::vector<SensorTotals> all = TRY(read_totals(index, sensors));
    for (const SensorTotals& totals : all) {
      outline.keys.push_back({totals.least_key, totals.greatest_key, totals.child});
    }
    return outline;
  }

  // A retry with other values is a conflict, but the key's verdict is the one that it clashed with.
  // So a conflict counts only if nothing else is left of its key.
  Result<> search_late_log() {
    if (left_ == 0) return {};
    LateEntries conflicts;
    const auto take = [&](const LateEntries& entries, std::span<const std::uint32_t> rows) {
      rows_.clear();
      for (const std::uint32_t row : rows) {
        const Key key = position_of(entries.records, row).key;
        if (!stands_for_its_key(entries.reasons[row], key) && &entries != &conflicts) {
          conflicts.append(entries, std::span(&row, 1));
        } else if (tick_off(*keys_.place_of(key), entries.records[row], entries.reasons[row])) {
          rows_.push_back(row);
        }
      }
      if (verdicts_ == nullptr) return Result<>();
      verdicts_->rejected.append(entries.records, rows_);
      for (const std::uint32_t row : rows_) {
        verdicts_->reasons.push_back(entries.reasons[row]);
        verdicts_->logged.push_back(entries.logged[row]);
      }
      return Result<>();
    };
    TRY(LateLog(sources_, sources_.tree, reader_).find(keys_, span_, take));
    return take(conflicts, conflicts.rows_where([](std::size_t) { return true; }));
  }

  Result<> describe_kept(const KeyRuns& expired, Retained& retained) {
    retained.horizon = sources_.tree.base().expired_through();
    KeyRuns older = keys_where(expired, [](const Key& key) { return !is_automatic(key); });
    for (const Hold& span : boost::adaptors::reverse(sources_.tree.base().kept)) {
      if (span.to == end_of_time) {
        retained.after = span.from;
        continue;
      }
      const bool is_whole = retained.held.size() < holds_described_whole;
      std::vector<Key> latest;
      if (is_whole || !older.empty()) latest = TRY(keys_at(span.to));
      std::erase_if(older, [&](const KeyRun& run) { return comes_after(run.first, latest); });
      if (retained.held.size() > holds_described_whole)
        drop_superseded(retained.held.back().latest, latest, expired);
      retained.held.push_back({span, std::move(latest)});
    }
    return {};
  }

  // They stay among the expired, or a gateway would not heed this group's holds for another's.
  Result<> list_unjudged(FoundRuns& runs) {
    KeyRuns left = runs.expired;
    for (const Retained::Held& held : runs.retained.held) {
      if (!held.latest.empty()) TRY(clear_by(held, left));
    }
    runs.retained.unjudged =
        keys_where(runs.expired, [&](const Key& key) { return !contains(left, key); });
    return {};
  }

  // Leaves out the keys that the hold shows never to have had a verdict.
  Result<> clear_by(const Retained::Held& held, KeyRuns& expired) {
    const Hold& span = held.span;
    if (span.from >= span.to || span.from < after_ || span.to > span_.greatest) return {};
    const Base& base = sources_.tree.base();
    const auto is_in_doubt = [&](const Key& key) {
      return !is_automatic(key) && !base.has_lapsed(key) && !contains(base.lapsed_runs, key);
    };
    const KeyRuns in_doubt = keys_where(expired, is_in_doubt);
    if (in_doubt.empty()) return {};
    PassedInHold passed;
    for (const Key& key : held.latest) passed.add(key);
    if (span.from != beginning_of_time) {
      for (const Key& key : TRY(keys_at(span.from))) passed.add(key);
    }
    const KeySought around{with_neighbours(in_doubt), span.from + 1ns, span.to, paced_};
    for (const KeyRun& run : TRY(KeySearch(sources_, reader_, around, nullptr).saved_in_files())) {
      passed.add(run.first);
      passed.add(run.last());
    }
    SensorTails::Others all{SensorId{UINT32_MAX}};
    expired = keys_where(expired, [&](const Key& key) {
      if (all.sensor != key.sensor) all = base.sensor_tails.all_of(key.sensor);
      const Count* count = all.counts.find(key);
      return !is_in_doubt(key) || !passed.has(key, count != nullptr && count->first > span.from);
    });
    return {};
  }

  Result<KeyRuns> saved_in_files() {
    TRY(search_files(sources_.tree.base().roots));
    std::size_t place = 0;
    return keys_where(keys_.runs(), [&](const Key&) { return found_[place++] != 0; });
  }

  Result<std::vector<Key>> keys_at_horizon() {
    const Instant horizon = sources_.tree.base().expired_through();
    if (left_ == 0 || after_ >= horizon || horizon == beginning_of_time) return {};
    return keys_at(horizon);
  }

  // Of each sensor's latest record then, in order.
  Result<std::vector<Key>> keys_at(Instant at) {
    std::vector<Key> keys;
    // The horizon is never above the base, so a picture at or before it needs no batch.
    std::vector<BatchRef> batches = std::exchange(sources_.batches, {});
    Result<Records> taken = picture_at(sources_, reader_, {at, sensors_left()});
    sources_.batches = std::move(batches);
    const Records picture = TRY(std::move(taken));
    keys.reserve(picture.size());
    for (std::size_t row = 0; row < picture.size(); ++row) keys.push_back(picture[row].key);
    return keys;
  }

  Sources& sources_;
  BatchReader& reader_;
  const KeySet keys_;
  const TimeSpan span_;
  const Instant after_;
  const bool paced_;
  FoundKeys* const verdicts_;
  std::vector<std::uint8_t> found_;          // 0 or 1, by place in `keys_`.
  std::vector<std::uint64_t> fingerprints_;  // Likewise, if they are wanted.
  std::size_t left_;
  std::vector<std::uint32_t> rows_;
};

}  // namespace

Result<FoundKeys> search_verdicts(Sources& sources, BatchReader& reader, const KeySought& sought) {
  FoundKeys found;
  const FoundRuns runs = TRY(KeySearch(sources, reader, sought, &found).run());
  found.retained = runs.retained;
  for (const KeyRun& run : runs.expired) {
    for (Key key = run.first; key.seq - run.first.seq < run.count; ++key.seq) {
      found.expired.push_back(key);
    }
  }
  return found;
}

Result<FoundRuns> search_runs(Sources& sources, BatchReader& reader, const KeySought& sought) {
  return KeySearch(sources, reader, sought, nullptr).run();
}

}  // namespace freezeframe::storage
