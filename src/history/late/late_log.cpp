#include "history/late/late_log.h"

#include <boost/range/adaptor/reversed.hpp>

#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "base/check.h"
#include "history/late/late_index.h"

namespace freezeframe::storage {
namespace {

constexpr TimeSpan all_time{Instant::min() + 1ns, Instant::max()};

// More than this is too much work for the machine's thread: to search the outlines of, and just to
// sort by their spans.
constexpr std::size_t parts_at_a_glance = 16;
constexpr std::size_t spans_at_a_glance = 128;

bool is_wanted(const LateEntries& entries, std::size_t row, const LateLog::Scan& scan) {
  const Instant time = entries.records.stamp[row];
  return time > scan.after && time <= scan.through &&
         selects(scan.sensors, entries.records.sensor[row]) &&
         (!scan.revision ||
          (entries.shows(row) && entries.logged[row] <= *scan.revision &&
           (entries.logged[row] > scan.logged_after || scan.logged_after == beginning_of_time)));
}

Result<> take_wanted(const LateEntries& entries, const LateLog::Scan& scan,
                     const LateLog::Take& take) {
  const std::vector<std::uint32_t> rows =
      entries.rows_where([&](std::size_t row) { return is_wanted(entries, row, scan); });
  return rows.empty() ? Result<>() : take(entries, rows);
}

bool is_among(std::span<const GivenWay> runs, const RangePosition& row) {
  const auto start = [](const GivenWay& run) { return sensor_then_position(run.first); };
  const auto after = std::ranges::upper_bound(runs, sensor_then_position(row), {}, start);
  return after != runs.begin() && after[-1].first.key.sensor == row.key.sensor &&
         row <= after[-1].last && gives_way_across_groups(row.key);
}

bool may_have_rows(const Outline& outline, const Selection& sensors) {
  return std::ranges::any_of(outline.keys, [&](const Outline::Keys& keys) {
    return is_amendment(keys.greatest) && selects(sensors, keys.greatest.sensor);
  });
}

}  // namespace

// The latest entries found so far, and the sensors for which a later one may yet be found.
class LateLog::LatestSearch {
 public:
  LatestSearch(const Records& picture, const Selection& selection, Instant at, Instant revision)
      : at(at), revision(revision), picture_(picture), selection_(selection) {
    known_ = selection ? *selection : picture.sensor;
    open_ = known_;
  }

  const Instant at;
  const Instant revision;

  // An entry counts only if its base time is after this.
  Instant floor_of(SensorId sensor) const {
    Instant floor = beginning_of_time;
    for (const Records* rows : {&picture_, &best_.rows()}) {
      const std::size_t place = place_of(rows->sensor, sensor, 0);
      if (place == rows->size() || rows->sensor[place] != sensor) continue;
      floor = std::max(floor, rows->stamp[place] - 1ns);
    }
    return floor;
  }

  // Takes in any sensors that have only late records. Ids mostly have no gaps, so that is quick.
  void enter(const std::vector<Outline::Times>& all) {
    if (selection_ || all.empty()) return;
    const auto first = std::ranges::lower_bound(known_, all.front().sensor);
    const auto end = std::ranges::upper_bound(known_, all.back().sensor);
    if (end - first > std::ptrdiff_t{raw(all.back().sensor) - raw(all.front().sensor)}) return;
    for (const Outline::Times& times : all) {
      const std::size_t place = place_of(known_, times.sensor, 0);
      if (place < known_.size() && known_[place] == times.sensor) continue;
      known_.insert(known_.begin() + static_cast<std::ptrdiff_t>(place), times.sensor);
      open_.insert(std::ranges::lower_bound(open_, times.sensor), times.sensor);
    }
  }

  // Parts come latest first, so a sensor that this one cannot help is settled.
  bool is_settled_by(Instant greatest) {
    std::erase_if(open_, [&](SensorId sensor) { return floor_of(sensor) >= greatest; });
    return open_.empty();
  }

  std::vector<SensorId> candidates_in(const Outline& outline) const {
    std::vector<SensorId> sensors;
    std::ranges::copy_if(open_, std::back_inserter(sensors), [&](SensorId sensor) {
      return outline.times_of(sensor).meets(floor_of(sensor), at);
    });
    return sensors;
  }

  Instant least_floor(const std::vector<SensorId>& sensors) const {
    Instant least = at;
    for (const SensorId sensor : sensors) least = std::min(least, floor_of(sensor));
    return least;
  }

  void offer(const Records& records) { best_.offer(records, at); }

  Records later_than_picture() const {
    const Records& best = best_.rows();
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < best.size(); ++row) {
      const std::size_t place = place_of(picture_.sensor, best.sensor[row], row);
      const bool is_pictured =
          place < picture_.size() && picture_.sensor[place] == best.sensor[row];
      if (!is_pictured || best.rank(row) > picture_.rank(place)) rows.push_back(row);
    }
    Records later;
    later.append(best, rows);
    return later;
  }

 private:
  const Records& picture_;
  const Selection& selection_;
  Latest best_;
  std::vector<SensorId> known_;  // Rising, as are the others.
  std::vector<SensorId> open_;
};

// The parts that have entries of a span, one at a time. An index is one of them, and its children
// follow only if it is opened.
class LateLog::Parts {
 public:
  enum class Order : std::uint8_t { by_least, by_greatest, latest_first };

  Parts(LateLog& log, Instant after, Instant through, Revision revision,
        Order order = Order::by_least)
      : log_(log), after_(after), through_(through), revision_(revision), order_(order) {
    add(log.tree_.base().late.files);
    for (const auto& section : log.sections_) {
      if (!revision || section->members().front().logged <= *revision)
        add({section->times(), nullptr, section.get()});
    }
  }

  std::size_t size() const { return left_.size(); }

  std::optional<Part> next() {
    if (left_.empty()) return std::nullopt;
    return left_.extract(left_.begin()).mapped();
  }

  Result<> open(const Part& index) {
    if (!log_.reader_.may_block()) return would_block();
    add(opened_.emplace_back(TRY(children_of(log_.tree_, *index.file))));
    return {};
  }

 private:
  void add(const std::vector<LateRef>& files) {
    for (const LateRef& file : files) {
      if (!revision_ || (file.shown && file.logged.least <= *revision_)) add({file.times(), &file});
    }
  }

  // An index comes no later than any of its children would.
  void add(const Part& part) {
    if (!part.times.meets(after_, through_)) return;
    const bool by_least =
        order_ == Order::by_least || (order_ == Order::by_greatest && part.is_index());
    const std::int64_t rank =
        (by_least ? part.times.least : part.times.greatest).time_since_epoch().count();
    left_.emplace(order_ == Order::latest_first ? ~rank : rank, part);
  }

  LateLog& log_;
  const Instant after_;
  const Instant through_;
  const Revision revision_;
  const Order order_;
  std::multimap<std::int64_t, Part> left_;
  std::deque<std::vector<LateRef>> opened_;
};

Result<std::shared_ptr<const Outline>> LateLog::outline_of(const Part& part) {
  if (part.section != nullptr) return part.section->outline(reader_);
  const auto details = TRY(LateFile(tree_, *part.file, caches_.late).details(reader_.may_block()));
  return std::shared_ptr<const Outline>(details, &details->outline);
}

// Those of an archive, and those that a live group has yet to move to the files. They have no
// logging stamps, and no revision is read while there are any.
Result<> LateLog::walk_blocks(Instant after, Instant through, const LateFile::Take& take) {
  const Base& base = tree_.base();
  const auto wanted = [&](const FileRef& ref) {
    return ref.to > base.late.through && ref.rejected.meets(after, through);
  };
  if (std::ranges::none_of(base.roots, wanted)) return {};
  if (!reader_.may_block()) return would_block();
  LateEntries entries;
  TRY(tree_.walk(wanted, [&](const FileRef& ref, Block& block) -> Result<bool> {
    TRY(block.late(entries.records, entries.reasons));
    entries.logged.assign(entries.size(), ref.to);
    return take(entries);
  }));
  return {};
}

Result<> LateLog::find(const KeySet& keys, TimeSpan span, const Take& take) {
  return find_with_origin(keys, span,
                          [&](const Section*, const LateEntries& entries,
                              std::span<const std::uint32_t> rows) { return take(entries, rows); });
}

Result<> LateLog::find_with_origin(const KeySet& keys, TimeSpan span, const TakeFrom& take) {
  const Instant after = span.least - 1ns;
  std::vector<std::uint32_t> rows;
  const auto take_from = [&](const Section* origin, const LateEntries& entries) -> Result<bool> {
    rows.clear();
    keys.match(entries.records, [&](std::uint32_t row, std::size_t) { rows.push_back(row); });
    if (!rows.empty()) TRY(take(origin, entries, rows));
    return true;
  };
  const auto take_stored = [&](const LateEntries& entries) { return take_from(nullptr, entries); };

  std::vector<std::pair<const Section*, const Section::Member*>> batches;
  Parts parts(*this, after, span.greatest, {});
  if (!reader_.may_block() && parts.size() > parts_at_a_glance) return would_block();
  while (const std::optional<Part> part = parts.next()) {
    const Selection sensors = TRY(outline_of(*part))->sensors_with(keys);
    if (sensors->empty()) continue;
    if (!reader_.may_block()) return would_block();
    if (part->file != nullptr) {
      TRY(part->is_index() ? parts.open(*part)
                           : LateFile(tree_, *part->file, caches_.late)
                                 .scan(after, span.greatest, sensors, take_stored));
      continue;
    }
    for (const Section::Member& member : part->section->members()) {
      if (member.times.meets(after, span.greatest)) batches.emplace_back(part->section, &member);
    }
  }
  TRY(walk_blocks(after, span.greatest, take_stored));

  std::ranges::sort(batches, {}, [](const auto& batch) {
    return std::tuple(batch.second->logged, batch.first->stream(), batch.second->number);
  });
  LateEntries entries;
  for (const auto& [section, member] : batches) {
    const BatchContent& content = *TRY(section->read(*member, reader_));
    entries.clear();
    entries.append(content.rejected, content.reasons, member->logged);
    TRY(take_from(section, entries));
  }
  return {};
}

// They can change only while an earlier entry may yet be delivered.
Result<std::shared_ptr<const FirstEntries>> LateLog::first_entries(const Section& section) {
  if (auto known = section.first_entries()) return known;
  if (!reader_.may_block()) return would_block();
  Records own;
  for (const Section::Member& member : section.members()) {
    const Records& rejected = TRY(section.read(member, reader_))->rejected;
    own.append(rejected, 0, rejected.size());
  }
  const KeySet keys = KeySet::of(own);
  std::vector<bool> found(keys.size());
  LateEntries firsts;
  const auto take = [&](const Section* origin, const LateEntries& entries,
                        std::span<const std::uint32_t> rows) -> Result<> {
    std::vector<std::uint32_t> fresh;
    for (const std::uint32_t row : rows) {
      if (entries.stands_for_its_key(row)) {
        const std::size_t place = *keys.place_of(position_of(entries.records, row).key);
        if (found[place]) continue;
        found[place] = true;
      }
      fresh.push_back(row);
    }
    if (origin == &section) firsts.append(entries, fresh);
    return {};
  };
  TRY(find_with_origin(keys, all_time, take));
  auto made = std::make_shared<const FirstEntries>(firsts);
  if (section.members().back().logged < late_frontier_) {
    section.note_first_entries(made);
    caches_.first_entries.keep(made);
  }
  return made;
}

Result<std::vector<std::uint32_t>> LateLog::rows_that_stand(const Records& records,
                                                            std::span<const std::uint32_t> rows,
                                                            Instant revision) {
  // The narrow search is much the cheaper, and mostly leaves nothing for the other.
  auto rest = TRY(rows_that_stand(Rivals(records, rows, false), revision));
  if (!given_way_.empty()) {
    std::erase_if(rest, [&](auto row) { return is_among(given_way_, position_of(records, row)); });
  }
  return rows_that_stand(Rivals(records, rest, true), revision);
}

Result<std::vector<std::uint32_t>> LateLog::rows_that_stand(Rivals rivals, Instant revision) {
  if (rivals.sensors().empty()) return rivals.standing();
  const auto [least, greatest] = rivals.span();
  const auto add = [&](const LateEntries& entries, std::span<const std::uint32_t> found) {
    rivals.add(entries.records, found);
    return Result<>();
  };
  Parts parts(*this, least, greatest, revision);
  while (const std::optional<Part> part = parts.next()) {
    const Selection sensors = rivals.sensors_in(*TRY(outline_of(*part)));
    if (sensors->empty()) continue;
    if (!reader_.may_block()) return would_block();
    TRY(part->is_index() ? parts.open(*part)
                         : scan_part(*part, {least, greatest, sensors, revision}, add));
  }
  return rivals.standing();
}

Result<> LateLog::scan(const Scan& scan, const Take& take) {
  if (!scan.revision) return scan_parts(scan, take);
  return scan_parts(scan, [&](const LateEntries& entries, auto rows) -> Result<> {
    const auto standing = TRY(rows_that_stand(entries.records, rows, *scan.revision));
    return standing.empty() ? Result<>() : take(entries, standing);
  });
}

Result<> LateLog::scan_parts(const Scan& scan, const Take& take) {
  if (!scan.revision) {
    TRY(walk_blocks(scan.after, scan.through, [&](const LateEntries& entries) -> Result<bool> {
      TRY(take_wanted(entries, scan, take));
      return true;
    }));
  }
  Parts parts(*this, scan.after, scan.through, scan.revision);
  while (const std::optional<Part> part = parts.next()) {
    if (!scan.wants(part->times.least)) break;
    if (part->last_logged() < scan.logged_after) continue;
    if (!reader_.may_block()) return would_block();
    if (scan.revision && scan.sensors) {
      const auto outline = TRY(outline_of(*part));
      const auto is_there = [&](SensorId sensor) {
        return outline->times_of(sensor).meets(scan.after, scan.through);
      };
      if (std::ranges::none_of(*scan.sensors, is_there)) continue;
      if (scan.skips_parts_without_rows && !may_have_rows(*outline, scan.sensors)) continue;
    }
    TRY(part->is_index() ? parts.open(*part) : scan_part(*part, scan, take));
  }
  return {};
}

// Later slices have no earlier base times.
Result<> LateLog::scan_file(const LateRef& file, const Scan& scan, const Take& take) {
  return LateFile(tree_, file, caches_.late)
      .scan(scan.after, scan.through, scan.sensors,
            [&](const LateEntries& entries) -> Result<bool> {
              TRY(take_wanted(entries, scan, take));
              return scan.wants(std::ranges::max(entries.records.stamp));
            });
}

Result<> LateLog::scan_part(const Part& part, const Scan& scan, const Take& take) {
  if (part.file != nullptr) return scan_file(*part.file, scan, take);
  return take_wanted(TRY(first_entries(*part.section))->all(), scan, take);
}

Result<Records> LateLog::latest(const Records& picture, Instant at, const Selection& sensors,
                                Instant revision) {
  Records best = TRY(latest_entries(picture, at, sensors, revision));
  std::vector<std::uint32_t> rows(best.size());
  std::iota(rows.begin(), rows.end(), 0);
  const std::vector<std::uint32_t> standing = TRY(rows_that_stand(best, rows, revision));
  if (standing.size() == best.size()) return best;

  std::map<Instant, std::vector<SensorId>> gave_way;
  for (const std::uint32_t row : rows) {
    if (!std::ranges::binary_search(standing, row))
      gave_way[best.stamp[row]].push_back(best.sensor[row]);
  }
  LatestSearch search(picture, sensors, at, revision);
  Records kept;
  kept.append(best, standing);
  search.offer(kept);
  for (const auto& [stamp, ids] : gave_way) {
    // The record that it gave way to may be after it, and those of the rows before it too.
    Selection rest = ids;
    Instant before = stamp;
    for (Duration width = same_report_within;
         !rest->empty() && stamp - before < same_report_corrected_within; width *= 8) {
      const Instant through = std::exchange(before, stamp - width);
      TRY(scan({before, through, rest, revision}, [&](const LateEntries& entries, auto found) {
        search.offer(entries.only(found).records);
        return Result<>();
      }));
      std::erase_if(*rest, [&](SensorId sensor) { return search.floor_of(sensor) >= before; });
    }
    if (!rest->empty()) search.offer(TRY(latest(picture, before, rest, revision)));
  }
  return search.later_than_picture();
}

Result<Records> LateLog::latest_entries(const Records& picture, Instant at,
                                        const Selection& sensors, Instant revision) {
  Parts parts(*this, beginning_of_time, at, revision, Parts::Order::latest_first);
  if (parts.size() == 0) return Records();
  if (!reader_.may_block() && parts.size() > spans_at_a_glance) return would_block();
  LatestSearch search(picture, sensors, at, revision);
  search.enter(tree_.base().late.times);
  for (Parts all = parts; const std::optional<Part> part = sensors ? std::nullopt : all.next();) {
    if (part->section != nullptr) search.enter(TRY(outline_of(*part))->times);
  }
  while (const std::optional<Part> part = parts.next()) {
    if (search.is_settled_by(std::min(part->times.greatest, at))) break;
    const Selection candidates = search.candidates_in(*TRY(outline_of(*part)));
    if (candidates->empty()) continue;
    if (part->section != nullptr) {
      search.offer(TRY(first_entries(*part->section))->latest(at, *candidates, revision));
    } else if (reader_.may_block()) {
      TRY(part->is_index() ? parts.open(*part) : offer_file(*part->file, candidates, search));
    } else {
      return would_block();
    }
  }
  return search.later_than_picture();
}

Result<> LateLog::offer_file(const LateRef& file, const Selection& sensors, LatestSearch& search) {
  if (file.logged.greatest <= search.revision) {
    search.offer(TRY(LateFile(tree_, file, caches_.late).latest(search.at, sensors)).records);
    return {};
  }
  RARE_PATH("late: a revision cuts through a file");
  const Scan scan{search.least_floor(*sensors), search.at, sensors, search.revision};
  return scan_file(file, scan, [&](const LateEntries& entries, auto rows) -> Result<> {
    search.offer(entries.only(rows).records);
    return {};
  });
}

Result<Instant> LateLog::end_of_first(std::uint64_t entries, Instant after, Instant through,
                                      Instant revision) {
  Parts parts(*this, after, through, revision, Parts::Order::by_greatest);
  while (const std::optional<Part> part = parts.next()) {
    if (part->file == nullptr) continue;
    if (part->is_index()) {
      TRY(parts.open(*part));
    } else if (part->file->weight >= entries) {
      return std::min(part->times.greatest, through);
    } else {
      entries -= part->file->weight;
    }
  }
  return through;
}

Result<std::vector<SensorId>> LateLog::last_sensor() {
  std::vector<SensorId> last;
  const auto note = [&](const std::vector<Outline::Times>& times) {
    if (!times.empty()) last = std::max(last, {times.back().sensor});
  };
  note(tree_.base().late.times);
  for (const auto& section : sections_) note(TRY(section->outline(reader_))->times);
  return last;
}

Result<std::vector<SensorId>> LateLog::sensors_in(Instant after, Instant through,
                                                  const Selection& sensors) {
  Parts parts(*this, after, through, end_of_time);
  if (!reader_.may_block() && parts.size() > parts_at_a_glance) return would_block();
  std::set<SensorId> found;
  const auto note = [&](const LateEntries& entries, std::span<const std::uint32_t> rows) {
    for (const std::uint32_t row : rows) found.insert(entries.records.sensor[row]);
    return Result<>();
  };
  while (const std::optional<Part> part = parts.next()) {
    Selection unsure{std::in_place};
    const auto outline = TRY(outline_of(*part));
    for (const auto& [sensor, span] : outline->times) {
      if (!span.meets(after, through) || !selects(sensors, sensor) || found.contains(sensor))
        continue;
      if (span.least > after || span.greatest <= through) {
        found.insert(sensor);
      } else {
        unsure->push_back(sensor);
      }
    }
    if (unsure->empty()) continue;
    if (!reader_.may_block()) return would_block();
    const Scan scan{after, through, unsure, end_of_time};
    TRY(part->is_index() ? parts.open(*part) : scan_part(*part, scan, note));
  }
  return std::vector(found.begin(), found.end());
}

}  // namespace freezeframe::storage
