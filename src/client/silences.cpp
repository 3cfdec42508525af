#include "client/silences.h"

#include <functional>
#include <map>
#include <set>

#include "runtime/clock.h"

namespace freezeframe::reads {
namespace {

constexpr std::size_t pictures_at_once = 32;

std::vector<SensorId> sensors_of(std::span<const Silence> silences) {
  std::set<SensorId> sensors;
  for (const Silence& silence : silences) sensors.insert(silence.sensor);
  return {sensors.begin(), sensors.end()};
}

// Drops each silence for which `drops(silence, stamp)` holds. That is the stamp of its sensor's
// last record in the picture at `at`, or `beginning_of_time`.
Result<> drop_by_picture(DatasetReads& reads, Instant at, const ReadOptions& options,
                         std::vector<Silence>& silences,
                         const std::function<bool(const Silence&, Instant)>& drops) {
  auto answer = launch<Picture>([&](auto done) { reads.read_at(at, options, true, done); });
  const Picture picture = TRY(answer.get());
  const Records& last = *picture.records;
  std::erase_if(silences, [&](const Silence& silence) {
    const auto row = std::ranges::lower_bound(last.sensor, silence.sensor);
    const bool has_one = row != last.sensor.end() && *row == silence.sensor;
    return drops(silence, has_one ? last.stamp[row - last.sensor.begin()] : beginning_of_time);
  });
  return {};
}

// Asks for the silences again as of a later instant, for as long as one may end before records
// that it has. Gives the last instant that it read.
Result<Instant> settle(DatasetReads& reads, const Dataset& dataset, Instant from, Instant to,
                       const ReadOptions& options, Uptime deadline,
                       std::vector<Silence>& silences) {
  for (Instant reached = to;;) {
    Instant needed = reached;
    for (const Silence& silence : silences) needed = std::max(needed, silence.settled_at());
    if (needed == reached) return reached;
    GapFinder later(dataset, sensors_of(silences), needed - 1ns, needed);
    later.look_back_to(from);
    const Result<> found = reads.find_stretches(later, options, deadline);
    // The span is under a hold. What followed it is gone, so it was settled long ago.
    if (!found && found.error().code == ErrorCode::expired) return needed;
    TRY(found);
    silences = later.silences(from, to);
    reached = needed;
  }
}

void start_after(const Records& picture, std::span<Silence> silences) {
  for (Silence& silence : silences) {
    const auto row = std::ranges::lower_bound(picture.sensor, silence.sensor);
    if (row == picture.sensor.end() || *row != silence.sensor) continue;
    silence.from = std::max(silence.from, picture.stamp[row - picture.sensor.begin()]);
  }
}

// Of a moved sensor's groups, only the one that has the silence keeps that picture for a hold.
Result<> start_by_its_own_group(DatasetReads& reads, const ReadOptions& options, Silence& silence) {
  const PictureQuery query{.at = silence.ended_there, .sensors = std::vector{silence.sensor}};
  const Parts parts =
      TRY(reads.gatherer.update([&](Placement& known) { return known.plan(query); }));
  const auto own =
      std::ranges::find(parts, silence.group, [](const Part& part) { return part.question.group; });
  const Error gone{ErrorCode::expired, "the end of the silence has expired"};
  if (parts.size() == 1 || own == parts.end()) return fail(gone);
  Records picture;
  TRY(decode_picture(TRY(reads.await(reads.ask(own->question, options), query.at)), picture));
  if (!picture.empty() && picture.stamp[0] > silence.to) return fail(gone);
  start_after(picture, {&silence, 1});
  return {};
}

// A hold keeps the picture at the end of each silence that outlasts it, and the group knows the
// last record in one that has not ended. But an earlier release may have let that picture expire.
Result<> start_without_picture(DatasetReads& reads, Instant to, ReadOptions options,
                               std::span<Silence> silences) {
  for (Silence& silence : silences) {
    if (silence.latest <= silence.to) silence.from = std::max(silence.from, silence.latest);
    if (silence.ended_there == end_of_time) continue;
    const Result<> found = start_by_its_own_group(reads, options, silence);
    silence.in_doubt = is_gone(found);
    if (!silence.in_doubt) TRY(found);
  }
  options.sensors = sensors_of(silences);
  auto picture = launch<Picture>([&](auto done) { reads.read_at(to, options, true, done); });
  start_after(*TRY(picture.get()).records, silences);
  return {};
}

Result<> find_starts(DatasetReads& reads, const Dataset& dataset, Instant from, Instant to,
                     ReadOptions options, Uptime deadline, std::vector<Silence>& silences) {
  const Instant reached = TRY(settle(reads, dataset, from, to, options, deadline, silences));
  const auto end_of = [reached](const Silence& silence) { return std::min(silence.to, reached); };
  std::ranges::sort(silences, {}, end_of);
  for (auto next = silences.begin(); next != silences.end();) {
    if (next != silences.begin() && steady_now() > deadline)
      return fail(ErrorCode::overloaded, "finding them takes too long");
    std::vector<std::pair<std::span<Silence>, std::future<Result<Picture>>>> asked;
    while (next != silences.end() && asked.size() < pictures_at_once) {
      const Instant at = end_of(*next);
      const std::span<Silence> alike(
          next, std::ranges::upper_bound(next, silences.end(), at, {}, end_of));
      options.sensors = sensors_of(alike);
      asked.emplace_back(
          alike, launch<Picture>([&](auto done) { reads.read_at(at, options, true, done); }));
      next += std::ssize(alike);
    }
    for (auto& [alike, answer] : asked) {
      const Result<Picture> picture = answer.get();
      if (!picture && picture.error().code == ErrorCode::expired && alike.front().to > to) {
        TRY(start_without_picture(reads, to, options, alike));
      } else {
        start_after(*TRY(picture).records, alike);
      }
    }
  }
  return {};
}

// The silences all meet (from, to] alike. A sensor that has been found is read no further.
Result<> find_first_records(DatasetReads& reads, Instant from, Instant to,
                            const ReadOptions& options, std::span<Silence> silences) {
  std::multimap<SensorId, Silence*> open;
  for (Silence& silence : silences) open.emplace(silence.sensor, &silence);
  const auto take = [&](const Records& page) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row) {
      while (const auto found = open.extract(page.sensor[row])) {
        found.mapped()->to = page.stamp[row];
        found.mapped()->kind = Silence::Kind::ended_by_record;
      }
    }
    if (page.empty()) return {};
    from = std::max(from, page.stamp.back() - 1ns);
    return fail(ErrorCode::usage, "the rest is read with fewer sensors");
  };
  for (std::size_t sought = 0; !open.empty() && sought != open.size();) {
    sought = open.size();
    std::set<SensorId> sensors;
    for (const auto& each : open) sensors.insert(each.first);
    const Result<> read = reads.read_range(
        {.from = from, .to = to, .sensors = std::vector(sensors.begin(), sensors.end())}, options,
        take);
    if (sought == open.size()) TRY(read);
  }
  return {};
}

}  // namespace

Result<> end_at_records(DatasetReads& reads, Instant from, Instant to, ReadOptions options,
                        Uptime deadline, std::vector<Silence>& silences) {
  if (std::ranges::any_of(silences, [&](const Silence& each) { return each.from < from; })) {
    options.sensors = sensors_of(silences);
    TRY(drop_by_picture(reads, from, options, silences,
                        [](const Silence& silence, Instant last) { return last > silence.from; }));
  }
  const auto span_of = [&](const Silence& silence) {
    return std::pair(std::max(silence.from, from), std::min(silence.to, to));
  };
  std::ranges::sort(silences, {}, span_of);
  for (auto next = silences.begin(); next != silences.end();) {
    if (next != silences.begin() && steady_now() > deadline)
      return fail(ErrorCode::overloaded, "finding them takes too long");
    const auto span = span_of(*next);
    const std::span<Silence> alike(
        next, std::ranges::upper_bound(next, silences.end(), span, {}, span_of));
    next += std::ssize(alike);
    TRY(find_first_records(reads, span.first, span.second, options, alike));
  }
  return {};
}

Result<> start_after_records(DatasetReads& reads, const Dataset& dataset, Instant from, Instant to,
                             ReadOptions options, Uptime deadline, std::vector<Silence>& silences) {
  const Duration records_ahead = dataset.longest_lateness(options.classes) + dataset.max_skew;
  options.wait = std::min<Duration>(options.wait, for_ever) + records_ahead;
  if (deadline != never)
    options.wait = std::clamp<Duration>(deadline - steady_now(), 0ns, options.wait);
  Result<> found = find_starts(reads, dataset, from, to, options, deadline, silences);
  // The span itself is stable, so an answer that only wanted a notice must not be refused as not.
  if (!found && deadline != never) found.error().code = ErrorCode::overloaded;
  return found;
}

// Its stretches would not do: one from a block may reach past `to`.
Result<> drop_last_of_retired(DatasetReads& reads, const Dataset& dataset, Instant to,
                              ReadOptions options, std::vector<Silence>& silences) {
  const auto is_retired = [&](SensorId sensor) { return dataset.find(sensor)->retired; };
  options.sensors = sensors_of(silences);
  std::erase_if(*options.sensors, std::not_fn(is_retired));
  if (options.sensors->empty()) return {};
  return drop_by_picture(reads, to, options, silences, [&](const Silence& silence, Instant last) {
    return is_retired(silence.sensor) && silence.kind != Silence::Kind::ended_by_record &&
           last <= silence.to;
  });
}

}  // namespace freezeframe::reads
