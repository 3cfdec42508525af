// The late log and its revisions, under random traffic, against a model that forgets nothing.
#include <deque>
#include <map>
#include <random>
#include <set>

#include "reader/pictures.h"
#include "reader/scan.h"
#include "unit/history/rig.h"
#include "wire/amendment_keys.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::late_view_test {
namespace {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr std::uint32_t sensors = 6;
constexpr StreamId main_stream{1};

struct Entry {
  RangePosition position;
  std::int64_t value = 0;
  std::uint32_t flags = 0;
  Verdict reason = Verdict::saved;
  bool operator==(const Entry&) const = default;

  friend std::ostream& operator<<(std::ostream& out, const Entry& entry) {
    const auto& [stamp, key] = entry.position;
    return out << raw(key.sensor) << '/' << key.seq << '@' << (stamp.instant - start).count() << '='
               << entry.value << ' ' << name_of(entry.reason);
  }
};
using Entries = std::vector<Entry>;

Entries entries_of(const SharedBytes& table, std::span<const Verdict> reasons = {}) {
  Records records;
  EXPECT_TRUE(decode_records(table.span(), records));
  Entries entries;
  for (std::size_t row = 0; row < records.size(); ++row) {
    entries.push_back({position_of(records, row), load<std::int64_t>(records.values_of(row).data()),
                       records.flags[row], reasons.empty() ? Verdict::saved : reasons[row]});
  }
  return entries;
}

// One ordinary stream and two side streams.
class Group {
 public:
  explicit Group(std::uint64_t seed) : random_(seed) {
    config.settings.kind = DatasetKind::live;
    config.roster = {NodeId{0}, NodeId{1}};
    config.revisions_from = beginning_of_time;
    if (seed % 4 != 0) config.level = own_level;
    config.streams_opened = batches_.size();
    for (std::uint64_t id = 1; id <= batches_.size(); ++id)
      config.streams.push_back({StreamId{id}});
  }

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_() % bound); }
  Instant now() const { return now_; }
  Instant any_instant() { return start + Duration(below((now_ - start).count())); }

  Selection any_selection() {
    if (below(2) == 0) return {};
    std::vector<SensorId> some;
    for (std::uint32_t id = 0; id <= sensors; ++id) {
      if (below(2) == 0) some.push_back(SensorId{id});
    }
    return some;
  }

  // So that it next grows as the other does.
  void follow(const Group& other) { random_ = other.random_; }

  void grow(int ticks) {
    for (int step = 0; step < ticks; ++step) {
      if (below(30) == 0) silent_ = below(1 << sensors);
      BatchContent content;
      for (std::uint32_t id = 0; id < sensors; ++id) {
        const Key key{SensorId{id}, 1, ++next_seq_.at(id)};
        const Entry entry{{{now_ + 1ns + tick / 4 * below(4)}, key}, below(1000)};
        // The last sensor is never on time.
        if ((silent_ >> id & 1) != 0 || id == sensors - 1 || below(8) == 0) {
          backlog_.push_back(entry);
        } else {
          add(saved_.emplace_back(entry), content);
        }
      }
      now_ += tick;
      if (below(6) == 0) reject_some(content, 3);
      send(main_stream, now_, content);
      for (const StreamId side : {StreamId{2}, StreamId{3}}) {
        if (!config.has_side_streams() || below(8) != 0) continue;
        content.clear();
        reject_some(content, below(4) == 0 ? 80 : 6);
        send(side, now_ + tick * below(2), content);
      }
    }
  }

  // The replica has synced all, so it may all have been acked, but it has not heard that.
  void store_in(Rig& rig) const {
    for (const std::vector<Batch>& own : batches_) {
      for (const Batch& batch : own) {
        if (batch.number <= rig->appended(batch.stream).count) continue;
        ASSERT_TRUE(rig->append(batch));
      }
    }
    rig.run();
  }

  // Every side stream seals up to the frontier, or else the late frontier stays behind.
  void feed(Rig& rig, bool seal = true) {
    Instant late_frontier = now_;
    for (std::size_t i = 0; i < batches_.size(); ++i) {
      const StreamId stream{i + 1};
      if (stream != main_stream && !config.has_side_streams()) continue;
      if (seal && seal_of(stream) < now_) send(stream, now_, {});
      store_in(rig);
      rig->deliver(stream, batches_.at(i).size());
      late_frontier = std::min(late_frontier, seal_of(stream));
    }
    rig->settle(now_, late_frontier);
    rig.run(40ms);
    ASSERT_FALSE(rig.failure) << rig.failure->message;
  }

  // The first entry of each key, and every conflict.
  Entries listed(Instant revision) const {
    Entries found;
    std::set<Key> seen;
    for (const auto& [order, entry] : logged_) {
      if (std::get<0>(order) > revision) break;
      if (entry.reason == Verdict::conflict || seen.insert(entry.position.key).second) {
        found.push_back(entry);
      }
    }
    return found;
  }

  Entries view(Instant from, Instant to, const Selection& selection, Instant revision) const {
    Entries all = saved_;
    Entries shown = listed(revision);
    std::erase_if(shown, [](const Entry& entry) {
      return entry.reason == Verdict::conflict || entry.reason == Verdict::future;
    });
    for (Entry entry : shown) {
      const auto is_rival = [&](const Entry& other) {
        return other.position.key.sensor == entry.position.key.sensor &&
               other.position.key.session == 1 &&
               std::chrono::abs(time_of(other) - time_of(entry)) < 1us &&
               std::chrono::abs(other.position.stamp.instant - entry.position.stamp.instant) <
                   (gives_way_widely(entry.position.key) ? 1s : 1us);
      };
      if (entry.position.key.session != 1 && std::ranges::any_of(shown, is_rival)) continue;
      entry.flags |= flag::late;
      entry.reason = Verdict::saved;
      all.push_back(entry);
    }
    std::erase_if(all, [&](const Entry& entry) {
      const auto& [stamp, key] = entry.position;
      return stamp.instant <= from || stamp.instant > to ||
             (selection && std::ranges::count(*selection, key.sensor) == 0);
    });
    std::ranges::sort(all, {}, &Entry::position);
    return all;
  }

  Entries picture(Instant at, const Selection& selection, Instant revision) const {
    std::map<SensorId, Entry> latest;
    for (const Entry& entry : view(beginning_of_time, at, selection, revision)) {
      latest[entry.position.key.sensor] = entry;
    }
    Entries rows;
    for (const auto& [sensor, entry] : latest) rows.push_back(entry);
    return rows;
  }

  std::set<Key> keys_with_a_verdict() const {
    std::set<Key> keys;
    for (const Entry& entry : saved_) keys.insert(entry.position.key);
    for (const auto& [order, entry] : logged_) keys.insert(entry.position.key);
    return keys;
  }

  Config config;
  bool repeats = true;
  bool amends = false;
  Duration tick = 1ms;
  std::array<Duration, sensors> corrections{};  // Stamps less times.
  std::optional<unsigned> half;  // Its batches have only that half of the keys, and its model all.

 private:
  Instant time_of(const Entry& entry) const {
    const auto& [stamp, key] = entry.position;
    return stamp.instant - (key.session == 1 ? corrections.at(raw(key.sensor)) : 0ns);
  }

  void add(const Entry& entry, BatchContent& content) {
    std::array<std::uint8_t, 8> value{};
    store(value.data(), entry.value);
    const bool saved = entry.reason == Verdict::saved;
    if (!saved) pending_.push_back(entry);
    if (half && half != (entry.position.key.seq * 0x9E3779B97F4A7C15) >> 63) return;
    (saved ? content.saved : content.rejected)
        .push_back({entry.position.key, entry.position.stamp,
                    SensorTime(time_of(entry).time_since_epoch()), entry.flags, &layout_, value});
    if (!saved) content.reasons.push_back(entry.reason);
  }

  // Its time is the record's, or is rounded, or is just too far off.
  Entry row_of_a_file(const Entry& record) {
    Instant time = std::min(time_of(record), now_) + 500ns * (below(5) - 2);
    const bool wide = tick > 1ms && below(8) != 0;
    while (!amended_.emplace(record.position.key.sensor, time).second) time += 1ns;
    const Key key = amendment_key(record.position.key.sensor, time, wide || half);
    return {{{time}, half ? across_groups(key) : key}, below(1000), 0, Verdict::late};
  }

  // Mostly the oldest first. Some stay, to be logged again with another time, value or reason.
  void reject_some(BatchContent& content, std::int64_t most) {
    for (std::int64_t left = 1 + below(most); left > 0 && !backlog_.empty(); --left) {
      const auto place = backlog_.begin() + (below(4) == 0 ? below(std::ssize(backlog_)) : 0);
      Entry entry = *place;
      if (amends && below(2) == 0)
        add(row_of_a_file(backlog_.at(below(std::ssize(backlog_)))), content);
      const std::array reasons{Verdict::future, Verdict::conflict, Verdict::cause_rejected};
      entry.reason = below(8) == 0 ? reasons.at(below(3)) : Verdict::late;
      if (entry.reason == Verdict::future) entry.position.stamp.instant += 1h;
      entry.flags = below(10) == 0 ? flag::trigger : 0;
      add(entry, content);
      if (!repeats || below(8) != 0) {
        backlog_.erase(place);
      } else {
        place->position.stamp.instant += 1ms * (below(5) - 2);
        place->value += below(2);
      }
    }
  }

  Instant seal_of(StreamId stream) const {
    const std::vector<Batch>& own = batches_.at(raw(stream) - 1);
    return own.empty() ? start : own.back().seal;
  }

  void send(StreamId stream, Instant seal, const BatchContent& content) {
    std::vector<Batch>& own = batches_.at(raw(stream) - 1);
    seal = std::max(seal, seal_of(stream));
    own.push_back(encode_batch(stream, own.size() + 1, seal, content, stream != main_stream));
    for (const Entry& entry : std::exchange(pending_, {})) {
      logged_.emplace(std::tuple(seal, stream, logged_.size()), entry);
    }
  }

  std::mt19937_64 random_;
  const Layout layout_{field_of(ChannelType::int64)};
  Instant now_ = start;
  std::int64_t silent_ = 0;  // A bit for each sensor.
  std::array<std::uint64_t, sensors> next_seq_{};
  std::array<std::vector<Batch>, 3> batches_;
  Entries backlog_;
  Entries pending_;
  Entries saved_;
  std::set<std::pair<SensorId, Instant>> amended_;
  std::map<std::tuple<Instant, StreamId, std::size_t>, Entry> logged_;
};

class LateView : public testing::TestWithParam<int> {
 protected:
  // Whether both the instant and the revision are promised to be kept.
  bool is_kept(Rig& rig, Instant from, Instant to, Instant revision) const {
    const auto within = [&](Hold span) {
      return span.from <= from && to <= span.to && span.from <= revision;
    };
    return within({rig->horizon(), end_of_time}) ||
           std::ranges::any_of(group.config.settings.holds, within);
  }

  Instant any_revision(Instant at) {
    const Instant first = std::max(start, *group.config.revisions_from);
    const Instant last = group.now() - 1ns;
    if (group.below(3) == 0) return last;
    return std::clamp(std::max(at, group.any_instant()) - 3ms * group.below(2), first, last);
  }

  Instant any_instant(Rig& rig) {
    const auto& holds = group.config.settings.holds;
    const Instant edge = holds.empty() || group.below(2) == 0 ? rig->horizon() : holds[0].from;
    const bool at_an_edge = edge > start && group.below(2) == 0;
    return std::min(at_an_edge ? edge + group.tick / 2 * group.below(12) : group.any_instant(),
                    group.now());
  }

  void check_picture(Rig& rig) {
    const Instant at = any_instant(rig);
    const PictureQuery query{at, group.any_selection(), false, any_revision(at)};
    const Result<QueryAnswer> answer = rig.ask(query);
    ASSERT_TRUE(answer || !is_kept(rig, at, at, *query.revision)) << answer.error().message;
    if (!answer) return;
    ++answered;
    const Entries expected = group.picture(at, query.sensors, *query.revision);
    ASSERT_EQ(entries_of(std::get<PictureAnswer>(answer->body).records), expected);
  }

  Result<Entries> pages(Rig& rig, RangeQuery query) {
    query.records_max = 1 + group.below(40);
    for (Entries all;;) {
      const QueryAnswer answer = TRY(rig.ask(query.revision ? Query(query) : LateQuery{query}));
      const auto& page = std::get<RangeAnswer>(answer.body);
      std::ranges::copy(entries_of(page.records, page.reasons), std::back_inserter(all));
      if (!page.next) return all;
      query.after = page.next;
    }
  }

  void check_span(Rig& rig) {
    const Instant from = any_instant(rig);
    const Instant to = std::min(from + group.tick * group.below(60), group.now());
    const Selection selection = group.any_selection();
    const Instant revision = any_revision(to);
    if (!is_kept(rig, from, to, end_of_time)) return;
    const Entries expected = group.view(from, to, selection, revision);
    ASSERT_EQ(pages(rig, {.from = from, .to = to, .sensors = selection, .revision = revision}),
              expected);

    const SummaryQuery query{
        .from = from, .to = to, .points = 3, .sensors = selection, .revision = revision};
    const auto summary = std::get<SummaryAnswer>(rig.ask(query).value().body);
    std::uint64_t counted = 0;
    for (const SensorSummary& sensor : summary.sensors) {
      for (const Aggregate& cell : sensor.cells) counted += cell.count;
    }
    ASSERT_EQ(counted, expected.size());
  }

  // A page may have records too many, but they must give the same events.
  void check_changes(Rig& rig) {
    const Instant from = any_instant(rig);
    const Instant to = std::min(from + group.tick * group.below(200), group.now());
    if (!is_kept(rig, from, to, end_of_time)) return;
    const std::int64_t limit = 1000 - group.below(40);
    const auto changes_in = [&](Entries entries) {
      std::map<SensorId, std::optional<bool>> states;
      std::erase_if(entries, [&](const Entry& entry) {
        const bool above = entry.value > limit;
        return std::exchange(states[entry.position.key.sensor], above) == above;
      });
      return entries;
    };
    RangeQuery query{
        .from = from, .to = to, .sensors = std::vector<SensorId>(), .revision = any_revision(to)};
    for (std::uint32_t id = 0; id < sensors; ++id) query.sensors->push_back(SensorId{id});
    const Threshold threshold{.type = ChannelType::int64, .limit = static_cast<double>(limit)};
    query.channels = {{.thresholds = {threshold}}};
    ASSERT_EQ(changes_in(pages(rig, query).value()),
              changes_in(group.view(from, to, {}, *query.revision)));
  }

  void check_notices(Rig& rig, Instant to) {
    const RangeQuery range{to - 1ms * group.below(20), to, group.any_selection()};
    const auto late_in = [](const Entries& entries) {
      std::set<SensorId> found;
      for (const Entry& entry : entries) {
        if ((entry.flags & flag::late) != 0) found.insert(entry.position.key.sensor);
      }
      return std::vector(found.begin(), found.end());
    };
    using enum LateQuery::Want;
    // Another replica may still give the records, though they have expired at this one.
    const Instant latest = std::max(to, *rig.ask(LateQuery{range, revision})->revision);
    const Entries everything = group.picture(to, range.sensors, end_of_time);
    const Entries in_span = group.view(range.from, to, range.sensors, end_of_time);
    ASSERT_EQ(group.picture(to, range.sensors, latest), everything);
    ASSERT_EQ(group.view(range.from, to, range.sensors, latest), in_span);

    const Result<QueryAnswer> named = rig.ask(LateQuery{range, sensors_in_span});
    ASSERT_TRUE(named || !is_kept(rig, range.from, to, end_of_time));
    if (!named) return;
    // A repeat with another base time may make it name a sensor too many.
    const auto real = late_in(in_span);
    ASSERT_TRUE(group.repeats ? std::ranges::includes(named->late_sensors, real)
                              : named->late_sensors == real);
    ASSERT_EQ(rig.ask(LateQuery{range, sensors_in_picture})->late_sensors, late_in(everything));
  }

  void check_keys(Rig& rig) {
    const std::set<Key> real = group.keys_with_a_verdict();
    KeySought sought{.paced = group.below(2) == 0};
    for (std::uint32_t id = 0; id <= sensors; id += 1 + group.below(2)) {
      const auto first =
          static_cast<std::uint64_t>(group.below((group.now() - start) / group.tick + 5));
      sought.keys.push_back(
          {{SensorId{id}, 1, first}, static_cast<std::uint64_t>(1 + group.below(50))});
    }
    const FoundRuns found =
        rig.await<FoundRuns>([&](auto done) { rig->find_runs(sought, done); }).value();
    for (const KeyRun& run : sought.keys) {
      for (Key key = run.first; key <= run.last(); ++key.seq) {
        if (contains(found.expired, key)) {
          ASSERT_GT(rig->horizon(), start);
        } else {
          ASSERT_EQ(contains(found.known, key), real.contains(key)) << key.seq;
        }
      }
    }
  }

  void check_listing(Rig& rig) {
    Entries expected = group.listed(end_of_time);
    Entries listed = pages(rig, {beginning_of_time, end_of_time}).value();
    const auto order = [](const Entry& entry) {
      return std::tuple(entry.position, entry.reason, entry.value, entry.flags);
    };
    std::ranges::sort(expected, {}, order);
    std::ranges::sort(listed, {}, order);
    ASSERT_EQ(listed, expected);
  }

  void check_all(Rig& rig) {
    for (int round = 0; round < 6 && !HasFailure(); ++round) {
      check_picture(rig);
      check_span(rig);
      check_changes(rig);
      // A notice may name a sensor for a row that has given way to a record just outside its span.
      if (!group.amends) check_notices(rig, any_instant(rig));
      check_keys(rig);
    }
  }

  void live_a_while(int steps) {
    for (int step = 0; step < steps && !HasFailure(); ++step) {
      group.grow(1 + static_cast<int>(group.below(40)));
      group.feed(rig, false);
      if (group.below(8) == 0) rig.restart();
      group.feed(rig);
      rig.run(1s * group.below(2));
      check_all(rig);
    }
  }

  std::vector<std::string> files(Rig& of) { return of.disk.list("group/history").value(); }

  Group group{static_cast<std::uint64_t>(GetParam())};
  Rig rig;
  int answered = 0;
};

TEST_P(LateView, EveryRevisionKeepsItsAnswersAndEachKeyItsFirstEntry) {
  rig.configure(group.config);
  live_a_while(20);
  check_listing(rig);
  EXPECT_GT(rig->base(), start);
}

TEST_P(LateView, ANoticeHasWhatIsHeldButNotKnownToBeDelivered) {
  rig.configure(group.config);
  for (int step = 0; step < 20 && !HasFailure(); ++step) {
    group.grow(10);
    group.feed(rig);
    const Instant stable = group.now();
    group.grow(10);
    group.store_in(rig);
    for (int back = 0; back < 5; ++back) check_notices(rig, stable - 1ms * back);
    group.feed(rig);
    check_all(rig);
  }
}

TEST_P(LateView, RetentionAndHoldsChangeNoAnswerThatTheyKeep) {
  group.repeats = false;  // A gateway logs no key whose first entry may have expired.
  group.config.settings.retention = 60ms + 1ms * group.below(60);
  group.config.settings.holds = {{start + 100ms, start + 130ms}};
  rig.configure(group.config);
  live_a_while(35);
  EXPECT_GT(rig->horizon(), start + 130ms);
  EXPECT_GT(answered, 30);

  // All that is left is the one entry of each sensor that a picture may still show.
  group.config.settings.holds.clear();
  group.config.settings.retention = 1ms;
  rig.configure(group.config);
  for (int step = 0; step < 3; ++step) {
    group.grow(3);
    group.feed(rig);
    rig.run(1s);
  }
  check_all(rig);
  EXPECT_LE(files(rig).size(), 6U);
}

TEST_P(LateView, ARowOfAFileGivesWayToItsSensorsOwnRecord) {
  group.repeats = false;
  group.amends = true;
  group.config.settings.retention = 60ms + 1ms * group.below(60);
  group.config.settings.holds = {{start + 100ms, start + 130ms}};
  rig.configure(group.config);
  live_a_while(35);
  EXPECT_GT(rig->horizon(), start + 130ms);
  EXPECT_GT(answered, 30);
}

TEST_P(LateView, ARowGivesWayToARecordWhoseStampWasCorrected) {
  group.repeats = false;
  group.amends = true;
  group.tick = 50ms;
  for (Duration& correction : group.corrections) correction = 1ms * (group.below(2400) - 1200);
  group.config.settings.retention = 1s + 100ms * group.below(20);
  group.config.settings.holds = {{start + 5s, start + 5s + 100ms * group.below(20)}};
  rig.configure(group.config);
  live_a_while(35);
  EXPECT_GT(rig->horizon(), start + 8s);
  EXPECT_GT(answered, 30);
}

TEST_P(LateView, EntriesFromBeforeTheUpgradeMoveOutOfTheBlocks) {
  group.repeats = false;
  group.config.revisions_from.reset();
  rig.configure(group.config);
  group.grow(200);
  group.feed(rig);
  rig.run(1s);
  ASSERT_GT(rig->base(), start);
  check_listing(rig);
  check_keys(rig);

  group.config.revisions_from = group.now();
  rig.configure(group.config);
  live_a_while(6);
  check_listing(rig);
}

TEST_P(LateView, ACopyHasItAndMendsADamagedFile) {
  rig.configure(group.config);
  live_a_while(15);
  Rig copy(NodeId{1});
  copy.configure(group.config);
  copy->copy_base(rig.node);
  copy.run_with({&rig}, 2s);
  ASSERT_EQ(copy->base(), rig->base());
  group.feed(copy);
  check_all(copy);
  check_listing(copy);

  for (const std::string& name : files(copy)) {
    ASSERT_TRUE(copy.disk.open("group/history/" + name).value()->write(0, Bytes{0xAB, 0xCD, 0xEF}));
  }
  copy.run_with({&rig}, 30s);
  EXPECT_EQ(copy->usage().trouble, "");
  check_listing(copy);
}

TEST_P(LateView, TheBaseWaitsForAnIdleSideStreamAndSaysSo) {
  rig.configure(group.config);
  group.config.revisions_from.reset();  // So that the side streams send nothing.
  group.grow(200);
  group.config.revisions_from = beginning_of_time;
  group.feed(rig, false);
  EXPECT_LE(rig->base(), start);
  EXPECT_LT(rig->revision_wanted(), group.now());
  group.feed(rig);
  rig.run(1s);
  EXPECT_GT(rig->base(), start);
  EXPECT_EQ(rig->revision_wanted(), end_of_time);
}

TEST_P(LateView, ABacklogAsksASideStreamOnceForAllItsBlocks) {
  rig.configure(group.config);
  group.config.revisions_from.reset();  // So that the side streams send nothing.
  group.grow(200);
  group.config.revisions_from = beginning_of_time;
  group.feed(rig, false);
  ASSERT_GT(rig->usage().blocks_overdue, 1U);
  EXPECT_GE(rig->revision_wanted(), rig->settled() - 1ns);
}

TEST_P(LateView, TheBaseRisesForAPeerThoughSideStreamsAlwaysTrail) {
  rig.shape.log_bytes = rig.shape.block_bytes = rig.shape.block_bytes_max = 1 << 20;
  rig.restart();
  rig.configure(group.config);
  group.grow(10);
  group.feed(rig);
  const Instant wanted = group.now() - 1ms;
  rig->on_message(peer_of(NodeId{1}), AskChunk{.file = current_base, .base = wanted}, rig.now);
  for (int step = 0; step < 10; ++step) {
    const Instant sealed = group.now();
    group.grow(3);
    group.store_in(rig);
    rig->settle(group.now(), sealed);
    rig.run(40ms);
  }
  EXPECT_GE(rig->base(), wanted);
}

TEST_P(LateView, RefusesAMalformedQueryAboutRivals) {
  rig.configure(group.config);
  group.grow(5);
  group.feed(rig);
  const RangePosition row{{start}, across_groups(amendment_key(SensorId{1}, start, true))};
  const RangePosition later{{start + 1ms}, row.key};
  const SensorTime time(start.time_since_epoch());
  for (const PictureQuery& query : std::vector<PictureQuery>{
           {.at = start, .doubted = {{row, time}}},
           {.at = start, .revision = start, .doubted = {{row, SensorTime::max()}}},
           {.at = start, .revision = start, .given_way = {{later, later}, {row, row}}}}) {
    const Result<QueryAnswer> answer = rig.ask(query);
    ASSERT_FALSE(answer);
    EXPECT_EQ(answer.error().code, ErrorCode::usage);
  }
}

// Every sensor has records and rows in both of two groups, which expire apart.
class TwoGroups : public LateView, public reads::Dispatcher {
 protected:
  void SetUp() override {
    group.repeats = false;
    group.amends = true;
    gatherer.update([](reads::Placement& placement) {
      for (const GroupId id : {GroupId{1}, GroupId{2}}) {
        placement.add_group(id, {NodeId{0}});
        for (std::uint32_t sensor = 0; sensor <= sensors; ++sensor)
          placement.place(SensorId{sensor}, id);
      }
    });
  }

  void dispatch(std::vector<reads::Asker::Task> tasks) override {
    std::ranges::move(tasks, std::back_inserter(waiting));
  }
  void refresh(std::function<void()> done) override { done(); }
  void offload(std::function<void()> job) override { job(); }

  template <class T, class Start>
  Result<T> await(Start begin) {
    Result<T> result = fail(ErrorCode::failed, "no answer");
    begin([&](Result<T> given) { result = std::move(given); });
    for (; !waiting.empty(); waiting.pop_front()) {
      const auto& [question, terms, done, spare] = waiting.front();
      const Result<QueryAnswer> answer =
          (question.group == GroupId{1} ? rig : far).ask(question.query);
      if (answer) rivalled += answer->rivalled.size();
      done(answer ? Result<Answer>(Answer{.content = *answer}) : fail(answer.error()));
    }
    return result;
  }

  bool both_keep(Instant from, Instant to, Instant revision) {
    return is_kept(rig, from, to, revision) && is_kept(far, from, to, revision);
  }

  void check_joined_picture() {
    const Instant at = any_instant(group.below(2) == 0 ? rig : far);
    const PictureQuery query{at, group.any_selection(), false, any_revision(at)};
    const auto picture = await<std::shared_ptr<const Records>>(
        [&](auto done) { reads::Pictures(gatherer).read(query, {}, done, {}); });
    ASSERT_TRUE(picture || !both_keep(at, at, *query.revision)) << picture.error().message;
    if (!picture) return;
    ++answered;
    ASSERT_EQ(entries_of(SharedBytes(encoded(**picture))),
              group.picture(at, query.sensors, *query.revision));
  }

  void check_joined_span() {
    const Instant from = any_instant(group.below(2) == 0 ? rig : far);
    const Hold hold = group.config.settings.holds.front();
    const Instant last = from <= hold.to ? std::min(hold.to, group.now()) : group.now();
    const Instant to = std::min(from + group.tick * group.below(60), last);
    const RangeQuery query{
        .from = from, .to = to, .sensors = group.any_selection(), .revision = any_revision(to)};
    const Result<Records> records = await<Records>([&](auto done) {
      reads::Scan::start(gatherer, query, [] { return reads::ReadTerms(); })->collect(done);
    });
    ASSERT_TRUE(records || !both_keep(from, to, end_of_time)) << records.error().message;
    if (!records) return;
    const Entries expected = group.view(from, to, query.sensors, *query.revision);
    ASSERT_EQ(entries_of(SharedBytes(encoded(*records))), expected);

    const SummaryQuery totals{
        .from = from, .to = to, .sensors = query.sensors, .revision = query.revision};
    const auto parts = await<reads::Parts>([&](auto done) { gatherer.gather(totals, {}, done); });
    std::uint64_t counted = 0;
    for (const reads::Part& part : parts.value()) {
      for (const SensorSummary& sensor : std::get<SummaryAnswer>(part.answer.content.body).sensors)
        counted += sensor.cells.front().count;
    }
    ASSERT_EQ(counted, expected.size());
  }

  void live_apart(int steps) {
    Group other = group;
    group.half = 0;
    other.half = 1;
    other.config.settings.retention = *group.config.settings.retention * (1 + group.below(4)) / 2;
    rig.configure(group.config);
    far.configure(other.config);
    for (int step = 0; step < steps && !HasFailure(); ++step) {
      const int ticks = 1 + static_cast<int>(group.below(40));
      other.follow(group);
      group.grow(ticks);
      other.grow(ticks);
      group.feed(rig);
      other.feed(far);
      rig.run(1s * group.below(2));
      far.run(1s * group.below(2));
      for (int round = 0; round < 6 && !HasFailure(); ++round) {
        check_joined_picture();
        check_joined_span();
      }
    }
    EXPECT_GT(std::min(rig->horizon(), far->horizon()), group.config.settings.holds.front().to);
    EXPECT_GT(answered, 30);
    EXPECT_GT(rivalled, 10U);
  }

  Rig far;
  reads::Gatherer gatherer{*this};
  std::deque<reads::Asker::Task> waiting;
  std::size_t rivalled = 0;
};

TEST_P(TwoGroups, ARowGivesWayToARecordInTheOther) {
  group.config.settings.retention = 60ms + 1ms * group.below(60);
  group.config.settings.holds = {{start + 100ms, start + 130ms}};
  live_apart(35);
}

TEST_P(TwoGroups, ARowGivesWayToACorrectedRecordInTheOther) {
  group.tick = 50ms;
  for (Duration& correction : group.corrections) correction = 1ms * (group.below(2400) - 1200);
  group.config.settings.retention = 1s + 100ms * group.below(20);
  group.config.settings.holds = {{start + 5s, start + 5s + 100ms * group.below(20)}};
  live_apart(35);
}

int seeds() {
  const char* given = std::getenv("FREEZEFRAME_SEEDS");
  return given != nullptr ? std::stoi(given) : 4;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateView, testing::Range(0, seeds()));
INSTANTIATE_TEST_SUITE_P(Seeds, TwoGroups, testing::Range(0, seeds()));

}  // namespace
}  // namespace freezeframe::storage::late_view_test
