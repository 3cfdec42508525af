#include "unit/history/traffic.h"

#include "base/codec.h"
#include "history/digest.h"
#include "support/table_bodies.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t stream_count = 2;

SensorId id_of(std::uint32_t index) { return SensorId{index < 8 ? 100 + index : index * 1000}; }

const Layout& layout_of(std::uint32_t index) {
  using enum ChannelType;
  static const std::array<Layout, 4> layouts{
      Layout{field_of(float32), field_of(float32)}, Layout{field_of(float64)},
      Layout{field_of(boolean), field_of(blob, 5), field_of(int64), field_of(uint16)}, Layout{}};
  return layouts.at(index % 5 % 4);
}

Bytes bytes_of(const SharedBytes& bytes) { return {bytes.span().begin(), bytes.span().end()}; }

bool picks(const Selection& selection, SensorId sensor) {
  return !selection || std::ranges::count(*selection, sensor) > 0;
}

std::vector<std::uint32_t> rows_in(const Records& records, const RangeQuery& query) {
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < records.size(); ++row) {
    if (records.stamp[row] > query.from && records.stamp[row] <= query.to &&
        picks(query.sensors, records.sensor[row])) {
      rows.push_back(row);
    }
  }
  std::ranges::sort(rows, {}, [&](std::uint32_t row) { return position_of(records, row); });
  return rows;
}

std::uint32_t offset_of(const Layout& layout, std::uint32_t channel) {
  return size_of({layout.begin(), layout.begin() + channel});
}

// Each change of a threshold's state, and each first state.
std::vector<std::tuple<RangePosition, std::size_t>> crossings_in(const Records& records,
                                                                 const ChannelPlan& plan) {
  std::vector<std::tuple<RangePosition, std::size_t>> crossings;
  std::map<SensorId, ThresholdStates> states;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const SensorId sensor = records.sensor[row];
    states.try_emplace(sensor, run_for(plan, sensor).thresholds)
        .first->second.take(records, row, [&](std::size_t index, auto...) {
          crossings.emplace_back(position_of(records, row), index);
        });
  }
  return crossings;
}

// One line for each window of each sensor, with every bit of each number.
void describe(SensorId sensor, std::uint32_t window, std::uint64_t bad,
              std::span<const Aggregate> cells, std::vector<std::string>& lines) {
  std::string line = fmt::format("{} {}, {} bad:", raw(sensor), window, bad);
  for (const Aggregate& cell : cells) {
    line += fmt::format(" {} {} {} {}", cell.count, cell.min, cell.max, cell.mean());
    if (cell.count > 0 && cell.direction) {
      line += fmt::format(" at {}", cell.direction->angle(AngleUnit::radians, cell.count, 0));
    }
  }
  lines.push_back(line);
}

}  // namespace

Traffic::Traffic(std::uint64_t seed, DatasetKind kind) : streams(stream_count), random_(seed) {
  config.roster = {NodeId{0}, NodeId{1}, NodeId{2}};
  config.settings.kind = kind;
  config.streams_opened = stream_count;
  for (std::size_t i = 0; i < stream_count; ++i) config.streams.push_back({StreamId{i + 1}});
  for (std::uint32_t index = 0; index < sensors; ++index) tails_.push_back({id_of(index)});
}

void Traffic::grow(int milliseconds) {
  for (int i = 0; i < milliseconds * int{stream_count}; ++i) add_batch(below(stream_count));
}

void Traffic::bring_abreast() {
  Instant lead = start;
  for (const std::vector<Batch>& batches : streams) {
    if (!batches.empty()) lead = std::max(lead, batches.back().seal);
  }
  for (std::size_t stream = 0; stream < stream_count; ++stream) {
    while (streams[stream].empty() || streams[stream].back().seal < lead) add_batch(stream);
  }
}

void Traffic::add_batch(std::size_t stream) {
  std::vector<Batch>& batches = streams[stream];
  const bool live = config.settings.kind == DatasetKind::live;
  const Instant floor = live ? start : beginning_of_time;
  const Instant seal = batches.empty() ? floor : batches.back().seal;
  const Instant next_seal = live ? seal + 500us * (steady_ ? 3 + below(2) : below(5)) : seal;
  BatchContent content;
  if (live && below(30) == 0) steady_ = !steady_;
  for (std::uint32_t index = stream; index < sensors; index += stream_count) {
    if (steady_) {
      const bool reports = &layout_of(index) == &layout_of(stream) && index < 9 && below(8) != 0;
      for (std::int64_t i = reports ? below(2) : 2; i < 2; ++i) add_record(index, seal, content);
      continue;
    }
    // The last few sensors are nearly always quiet.
    const std::int64_t count = index < 9 ? below(3) : below(60) / 59;
    for (std::int64_t i = 0; i < count; ++i) add_record(index, seal, content);
    if (below(100) == 0) {
      tails_[index].clock = Bytes{static_cast<std::uint8_t>(below(256))};
      tails_[index].move = {GroupId{static_cast<std::uint32_t>(below(9))}, std::max(seal, start)};
      content.notes.push_back({id_of(index), tails_[index].move, tails_[index].clock});
      moves_.push_back({id_of(index), tails_[index].move->group, tails_[index].move->after});
    }
  }
  const Body body = encode_body(content);
  batches.push_back(make_batch(StreamId{stream + 1}, batches.size() + 1, next_seal,
                               in_tables ? with_a_table(body) : body));
  end_ = std::max({end_, next_seal, batches.back().greatest});
}

void Traffic::add_record(std::uint32_t index, Instant seal, BatchContent& content) {
  SensorTail& tail = tails_[index];
  const Key key{id_of(index), 7, tail.last_key ? tail.last_key->seq + 1 + below(20) / 19 : 1};
  tail.last_key = key;
  tail.last_of_session_0 = 0;
  // On a coarse grid, so that many stamps tie. An archive's come in any order.
  Stamp stamp{start + 250us * (1 + below(400)), static_cast<std::uint32_t>(below(8) / 7)};
  if (config.settings.kind == DatasetKind::live) {
    stamp.instant = seal + 250us * (1 + below(below(50) == 0 ? 100 : 8));
    if (tail.latest && stamp <= tail.latest->stamp) {
      stamp = {tail.latest->stamp.instant, tail.latest->stamp.logical + 1};
    }
  }
  Bytes values(size_of(layout_of(index)));
  for (std::uint8_t& byte : values) byte = below(index < 4 ? 256 : 2);
  const SensorTime time{stamp.instant.time_since_epoch() - 1ns * below(3)};
  Record record{key,   stamp, time, static_cast<std::uint32_t>(below(30) / 29), &layout_of(index),
                values};
  if (with_channel_plans && (key.seq % 7 == 0 || key.seq % 100 > 90))
    record.flags |= flag::bad_data;
  if (with_repeats && !rejected_.empty()) {
    const std::size_t row = below(rejected_.size());
    if (rejected_.sensor[row] == key.sensor && content.rejected.empty()) {
      content.rejected.push_back(rejected_[row]);
      content.reasons.push_back(Verdict::late);
    }
  }
  if (below(steady_ ? 200 : 25) == 0) {
    record.stamp.instant += 1ms * below(40) - 20ms;
    for (Records* table : {&content.rejected, &rejected_}) table->push_back(record);
    reasons_.push_back(content.reasons.emplace_back(static_cast<Verdict>(1 + below(5))));
    return;
  }
  for (Records* table : {&content.saved, &saved_}) table->push_back(record);
  if (!tail.latest || stamp >= tail.latest->stamp) tail.latest = {key, stamp, time, record.flags};
}

Instant Traffic::frontier() const {
  Instant least = end_of_time;
  for (const std::vector<Batch>& batches : streams) {
    least = std::min(least, batches.empty() ? beginning_of_time : batches.back().seal);
  }
  return finished_ ? end_of_time : least;
}

Instant Traffic::any_instant() {
  const auto steps = static_cast<std::uint64_t>((end_ - start) / 250us) + 2;
  const std::int64_t back = below(below(2) == 0 ? steps : std::min<std::uint64_t>(steps, 80));
  return end_ - 250us * back + 1ns * below(3) - 1ns;
}

Instant Traffic::settled_instant(Rig& rig) { return std::min(any_instant(), rig->settled()); }

Selection Traffic::any_selection() {
  if (below(2) == 0) return {};
  std::vector<SensorId> chosen;
  for (std::uint32_t index = 0; index <= sensors; ++index) {
    if (below(4) == 0) chosen.push_back(id_of(index));
  }
  return chosen;
}

ChannelPlan Traffic::any_picks() {
  ChannelPlan plan;
  for (std::uint32_t index = below(2 * sensors); index < sensors; ++index) {
    ChannelRun& run = plan.emplace_back(ChannelRun{id_of(index)});
    for (std::uint32_t channel = 0; channel < layout_of(index).size(); ++channel) {
      if (below(2) == 0) run.picks.push_back({channel, static_cast<AngleUnit>(below(3))});
    }
  }
  return plan;
}

void Traffic::append_to(Rig& rig) const {
  for (const std::vector<Batch>& batches : streams) {
    if (batches.empty()) continue;
    for (auto i = rig->appended(batches[0].stream).count; i < batches.size(); ++i) {
      ASSERT_TRUE(rig->append(batches[i]));
    }
  }
}

void Traffic::settle(Rig& rig) const {
  Instant least = end_of_time;
  bool whole = true;
  for (std::size_t i = 0; i < stream_count; ++i) {
    const Prefix held = rig->held(StreamId{i + 1});
    rig->deliver(StreamId{i + 1}, held.count);
    least = std::min(least, held.seal);
    whole &= held.count == streams[i].size();
  }
  rig->settle(whole ? frontier() : least);
}

void Traffic::feed(Rig& rig) const {
  append_to(rig);
  rig.run();
  settle(rig);
  rig.run(40ms);
}

bool Traffic::is_answer(Rig& rig, const Result<QueryAnswer>& answer, Instant from, Instant to) {
  ++(answer ? answered : expired);
  if (answer) return true;
  EXPECT_EQ(answer.error().code, ErrorCode::expired) << answer.error().message;
  EXPECT_LT(from, rig->horizon());
  for (const Hold& hold : config.settings.holds) EXPECT_FALSE(hold.from <= from && to <= hold.to);
  return false;
}

Records Traffic::picture(Instant at, const Selection& selection) const {
  std::map<SensorId, std::uint32_t> latest;
  for (const std::uint32_t row : rows_in(saved_, {beginning_of_time, at, selection})) {
    latest[saved_.sensor[row]] = row;
  }
  Records picture;
  for (const auto& [sensor, row] : latest) picture.push_back(saved_[row]);
  return picture;
}

void Traffic::check_picture(Rig& rig) {
  const PictureQuery query{settled_instant(rig), any_selection()};
  const Result<QueryAnswer> answer = rig.ask(query);
  if (!is_answer(rig, answer, query.at, query.at)) return;
  EXPECT_EQ(bytes_of(std::get<PictureAnswer>(answer->body).records),
            encoded(picture(query.at, query.sensors)));
  for (const MovedSensor& move : moves_) {
    const bool wanted = move.after < query.at && picks(query.sensors, move.sensor);
    EXPECT_EQ(std::ranges::count(answer->moves, move), wanted ? 1 : 0);
  }
}

void Traffic::check_digest(Rig& rig) {
  const Instant at = settled_instant(rig);
  const Result<QueryAnswer> answer = rig.ask(DigestQuery{at});
  if (!is_answer(rig, answer, at, at)) return;
  EXPECT_EQ(std::get<DigestSum>(answer->body), digest_of(saved_, beginning_of_time, at));
}

void Traffic::check_range(Rig& rig) {
  const auto [from, to] = std::minmax({settled_instant(rig), settled_instant(rig)});
  check_pages(rig, {from, to, any_selection()}, false);
}

void Traffic::check_changes(Rig& rig) {
  const auto [from, to] = std::minmax({settled_instant(rig), settled_instant(rig)});
  RangeQuery query{from, to, std::vector<SensorId>()};
  for (std::uint32_t index = 0; index < sensors; ++index) {
    if (below(4) != 0) query.sensors->push_back(id_of(index));
    ChannelRun& run = query.channels.emplace_back(ChannelRun{id_of(index)});
    for (std::uint32_t channel = 0; channel < layout_of(index).size(); ++channel) {
      const Layout& layout = layout_of(index);
      constexpr std::array limits{0.0, 1.0, -1e36, 1e36, 1e300};
      if (below(3) == 0) continue;
      run.thresholds.push_back({channel, offset_of(layout, channel), layout[channel].type,
                                static_cast<Threshold::Comparison>(below(4)),
                                limits.at(below(limits.size()))});
    }
  }
  Records all;
  std::vector<Verdict> reasons;
  if (!read_pages(rig, query, false, all, reasons)) return;
  Records expected;
  expected.append(saved_, rows_in(saved_, query));
  EXPECT_EQ(crossings_in(all, query.channels), crossings_in(expected, query.channels));
}

void Traffic::check_late_log(Rig& rig) {
  // A rejected record is kept for as long as its batch, whose seal is within 50 ms of it.
  const Instant kept = rig->horizon() + 50ms;
  const auto [from, to] =
      std::minmax({std::max(kept, any_instant()), std::max(kept, any_instant())});
  check_pages(rig, {from, to, any_selection()}, true);
}

bool Traffic::read_pages(Rig& rig, RangeQuery query, bool late, Records& all,
                         std::vector<Verdict>& reasons) {
  query.records_max = 1 + below(below(2) == 0 ? 10 : 1000);
  Records page;
  for (bool more = true; more; more = query.after.has_value()) {
    const Result<QueryAnswer> answer = late ? rig.ask(LateQuery{query}) : rig.ask(query);
    if (!is_answer(rig, answer, query.from, query.to)) return false;
    const auto& given = std::get<RangeAnswer>(answer->body);
    EXPECT_TRUE(decode_records(given.records.span(), page));
    EXPECT_LE(page.size(), query.records_max);
    EXPECT_TRUE(!given.next || given.next > query.after);
    if (testing::Test::HasFailure()) return false;
    all.append(page, 0, page.size());
    reasons.insert(reasons.end(), given.reasons.begin(), given.reasons.end());
    query.after = given.next;
  }
  return true;
}

void Traffic::check_pages(Rig& rig, const RangeQuery& query, bool late) {
  Records all;
  std::vector<Verdict> reasons;
  if (!read_pages(rig, query, late, all, reasons)) return;
  Records expected;
  std::vector<Verdict> expected_reasons;
  for (const std::uint32_t row : rows_in(late ? rejected_ : saved_, query)) {
    expected.push_back((late ? rejected_ : saved_)[row]);
    if (late) expected_reasons.push_back(reasons_[row]);
  }
  ASSERT_EQ(all.size(), expected.size());
  EXPECT_EQ(encoded(all), encoded(expected));
  EXPECT_EQ(reasons, expected_reasons);
}

void Traffic::check_summary(Rig& rig) {
  const auto [from, to] = std::minmax({settled_instant(rig), settled_instant(rig)});
  const auto points = static_cast<std::uint32_t>(below(20) == 0 ? 9000 : 1 + below(7));
  SummaryQuery query{from, to, points, any_selection()};
  if (with_channel_plans) query.channels = any_picks();
  std::vector<std::string> lines;
  for (bool more = true; more; more = query.after.has_value()) {
    const Result<QueryAnswer> answer = rig.ask(query);
    if (!is_answer(rig, answer, from, to)) return;
    for (const SensorSummary& summary : std::get<SummaryAnswer>(answer->body).sensors) {
      const std::size_t width = summary.layout.size();
      for (std::size_t i = 0; i < summary.windows.size(); ++i) {
        describe(summary.sensor, summary.windows[i], summary.bad.at(i),
                 std::span(summary.cells).subspan(i * width, width), lines);
      }
    }
    query.after = std::get<SummaryAnswer>(answer->body).next;
  }
  std::map<std::pair<SensorId, std::uint32_t>, std::vector<Aggregate>> cells;
  std::map<std::pair<SensorId, std::uint32_t>, std::uint64_t> bad;
  std::uint32_t window = 0;
  for (const std::uint32_t row : rows_in(saved_, {from, to, query.sensors})) {
    while (saved_.stamp[row] > query.edge(window + 1)) ++window;
    const Record record = saved_[row];
    std::vector<Aggregate>& channels = cells[{record.key.sensor, window}];
    const auto kept = picks_in(run_for(query.channels, record.key.sensor), *record.layout);
    channels.resize(kept.size());
    if ((record.flags & flag::bad_data) != 0) {
      ++bad[{record.key.sensor, window}];
      continue;
    }
    for (std::size_t i = 0; i < kept.size(); ++i) {
      const ChannelType type = (*record.layout)[kept[i].channel].type;
      const std::uint8_t* value = &record.values[offset_of(*record.layout, kept[i].channel)];
      channels[i].add(type, value, 0, 1);
      if (kept[i].angle == AngleUnit::none) continue;
      if (!channels[i].direction) channels[i].direction.emplace();
      channels[i].direction->add(kept[i].angle, type, value, 0, 1);
    }
  }
  std::vector<std::string> expected;
  for (const auto& [place, channels] : cells)
    describe(place.first, place.second, bad[place], channels, expected);
  EXPECT_EQ(lines, expected);
}

void Traffic::check_tails(Rig& rig) {
  std::vector<SensorId> ids{SensorId{5}};
  std::vector<SensorTail> expected;
  for (const SensorTail& tail : tails_) {
    ids.push_back(tail.sensor);
    if (tail.last_key || tail.clock) expected.push_back(tail);
  }
  const auto tails = rig.await<std::vector<SensorTail>>([&](auto done) { rig->tails(ids, done); });
  ASSERT_TRUE(tails) << tails.error().message;
  EXPECT_EQ(serialize(*tails), serialize(expected));
}

void Traffic::check_keys(Rig& rig) {
  if (saved_.empty() || rejected_.empty()) return;
  const Record saved = saved_[below(saved_.size())];
  const std::size_t row = below(rejected_.size());
  const Record rejected = rejected_[row];
  const Key unused{saved.key.sensor, 7, 1 << 30};
  const Instant since =
      below(2) == 0 ? Instant::min() : std::min(saved.stamp.instant, rejected.stamp.instant);
  const Instant until =
      below(2) == 0 ? end_of_time : std::max(saved.stamp.instant, rejected.stamp.instant);
  const auto found = rig.await<FoundKeys>([&](auto done) {
    rig->find_keys({unused, saved.key, rejected.key}, since, done, until);
  });
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_EQ(std::ranges::count(found->expired, unused), 0);
  if (found->saved.empty()) {
    EXPECT_LE(saved.stamp.instant, rig->horizon());
    EXPECT_EQ(std::ranges::count(found->expired, saved.key), 1);
  } else {
    Records expected;
    expected.push_back(saved);
    EXPECT_EQ(encoded(found->saved), encoded(expected));
  }
  if (found->rejected.empty()) {
    EXPECT_LE(rejected.stamp.instant, rig->horizon() + 50ms);
    EXPECT_EQ(std::ranges::count(found->expired, rejected.key), 1);
  } else {
    EXPECT_EQ(found->rejected[0].key, rejected.key);
    EXPECT_EQ(found->reasons, std::vector{reasons_[row]});
  }
}

void Traffic::check_all(Rig& rig, int rounds) {
  check_tails(rig);
  for (int i = 0; i < rounds && !testing::Test::HasFailure(); ++i) {
    check_picture(rig);
    check_digest(rig);
    check_range(rig);
    check_summary(rig);
    if (with_channel_plans) check_changes(rig);
    check_late_log(rig);
    check_keys(rig);
  }
}

}  // namespace freezeframe::storage
