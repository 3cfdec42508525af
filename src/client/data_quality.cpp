// One summary gives nearly all of the report, since the nodes count records from their indexes.
#include "freezeframe/data_quality.h"

#include <cmath>
#include <set>

#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "client/span_parts.h"
#include "reader/quality_rows.h"
#include "reader/service.h"

namespace freezeframe {
namespace {

using namespace reads;

// Each takes about 300 bytes.
constexpr std::size_t cells_max = 1 << 20;

// Some equal windows.
struct Piece {
  Instant from;
  Instant to;
  std::uint32_t windows = 1;
};

Result<std::vector<Piece>> pieces_of(Instant from, Instant to, std::optional<Duration> every) {
  std::vector<Piece> pieces{{from, to}};
  if (every) {
    const auto [start, end] = TRY(whole_steps_in(from, to, *every));
    pieces = {
        {from, start}, {start, end, static_cast<std::uint32_t>((end - start) / *every)}, {end, to}};
  }
  std::erase_if(pieces, [](const Piece& piece) { return piece.from == piece.to; });
  return pieces;
}

// States and status words are meant to stay as they are.
bool may_be_flat(const Channel& channel) {
  const ChannelType type = channel.field.type;
  return !is_bytes(type) && type != ChannelType::boolean && type != ChannelType::uint16;
}

// Without angles and quality words, for which the indexes' totals might not be enough.
ChannelPlan plain_picks(ChannelPlan plan) {
  for (ChannelRun& run : plan) {
    for (PickedChannel& pick : run.picks) pick = {pick.channel};
  }
  return plan;
}

struct Track {
  const Sensor* sensor;
  Service service;
  std::vector<std::uint64_t> bad;                    // By window,
  std::vector<std::vector<std::string>> flat;        // as are these.
  std::vector<std::optional<Duration>> listed_gaps;  // Empty unless `Reader::gaps` was asked.
  std::vector<std::uint64_t> missed;  // The reports due in its gaps, if those were listed.
};

// Whether the device has gone back to an earlier sensor. Its tracks are in order of their starts.
bool has_returned(const std::vector<Track*>& device) {
  for (std::size_t i = 1; i < device.size(); ++i) {
    const Service& later = device[i]->service;
    const Instant first = later.began + (later.earlier ? 0ns : step_max_of(*device[i]->sensor) / 3);
    if (device[i - 1]->service.last_record() > first) return true;
  }
  return false;
}

class QualityReport {
 public:
  QualityReport(Reader& reader, std::vector<Piece> pieces, ReadOptions options)
      : reader_(reader),
        reads_(ReaderInside::of(reader)),
        pieces_(std::move(pieces)),
        options_(std::move(options)),
        edges_{pieces_.front().from} {
    for (const auto& [from, to, windows] : pieces_) {
      for (std::uint32_t i = 1; i <= windows; ++i)
        edges_.push_back(from + (to - from) / windows * i);
    }
  }

  Result<std::vector<QualityRow>> read(const std::string& by) {
    choice_ = TRY(reads_.choose(edges_.back(), options_));
    if (choice_->sensors.empty()) return std::vector<QualityRow>();
    TRY(check_size_and_tag(by));
    firsts_ = reads_.firsts_at(names_of(edges_.back(), options_));
    Result<> counted = count(reads_.revision_for(options_));
    knows_late_ = counted || counted.error().code != ErrorCode::expired;
    if (!knows_late_) counted = count({});
    TRY(counted);
    TRY(find_beginnings());
    TRY(find_ends());
    TRY(list_gaps());
    QualityRows rows(edges_, by);
    for (const auto& [first, tracks] : devices_) {
      for (std::size_t window = 0; window + 1 < edges_.size(); ++window) {
        if (auto row = row_of(tracks, window))
          rows.add(window, *tracks.back()->sensor, std::move(*row));
      }
    }
    return rows.take();
  }

 private:
  Result<> check_size_and_tag(const std::string& by) const {
    const std::vector<SensorId>& sensors = choice_->sensors;
    if (sensors.size() * (edges_.size() - 1) > cells_max) {
      return fail(
          ErrorCode::usage,
          "a report may have {} sensors times windows: give a longer step, or fewer sensors",
          cells_max);
    }
    const auto has_tag = [&](SensorId id) {
      return std::ranges::count(choice_->dataset->find(id)->tags, by, &Tag::key) > 0;
    };
    if (by.empty() || std::ranges::any_of(sensors, has_tag)) return {};
    return fail(ErrorCode::not_found,
                "none of those sensors has the tag '{}'; `sensors` lists them", by);
  }

  Track& track_of(SensorId id) {
    if (const auto found = tracks_.find(id); found != tracks_.end()) return found->second;
    const Sensor* sensor = choice_->narrowed->find(id);
    Track track{sensor, Service(*sensor, edges_)};
    track.bad.resize(edges_.size() - 1);
    track.flat.resize(edges_.size() - 1);
    return tracks_.emplace(id, std::move(track)).first->second;
  }

  Result<> count(Revision revision) {
    tracks_.clear();
    SummaryQuery query{.sensors = choice_->sensors,
                       .revision = revision,
                       .channels = plain_picks(choice_->plan),
                       .takes_parts = true};
    for (const SensorId id : choice_->sensors)
      extend(query.steps, {id, step_max_of(*choice_->dataset->find(id))});
    for (std::size_t first = 0; const Piece& piece : pieces_) {
      std::tie(query.from, query.to, query.points) = std::tie(piece.from, piece.to, piece.windows);
      TRY(reads_.summarise(query, options_, [&](const SensorSummary& summary) {
        return add(summary, first, piece.windows);
      }));
      first += piece.windows;
    }
    return {};
  }

  Result<> add(const SensorSummary& summary, std::size_t first_window, std::uint32_t windows) {
    if (summary.counts.size() != summary.windows.size())
      return fail(ErrorCode::unsafe, "a report of quality needs release 0.11 on every node");
    const Sensor* sensor = choice_->narrowed->find(summary.sensor);
    if (sensor == nullptr || sensor->schema->layout != summary.layout)
      return not_as_stored(summary.sensor);
    Track& track = track_of(summary.sensor);
    const std::vector<Channel>& channels = sensor->schema->channels;
    for (std::size_t own = 0; own < summary.windows.size(); ++own) {
      if (summary.windows[own] >= windows) return not_as_stored(summary.sensor);
      const std::size_t window = first_window + summary.windows[own];
      track.service.windows[window] = summary.counts[own];
      track.bad[window] = summary.bad[own];
      for (std::size_t i = 0; i < channels.size(); ++i) {
        const std::size_t place = own * channels.size() + i;
        const Aggregate& cell = summary.cells[place];
        const bool differs_unseen =
            !summary.integers.empty() && summary.integers[place].min < summary.integers[place].max;
        if (may_be_flat(channels[i]) && cell.count > 1 && cell.min == cell.max && !differs_unseen)
          track.flat[window].push_back(channels[i].name);
      }
    }
    return {};
  }

  ReadOptions by_ids(std::vector<SensorId> sensors) const {
    ReadOptions options = pace_of(options_);
    options.sensors = std::move(sensors);
    return options;
  }

  // The stamp of each one's last record by then. Nothing, if that is past the retention.
  Result<std::optional<std::map<SensorId, Instant>>> stamps_at(Instant at,
                                                               const ReadOptions& options) {
    std::optional<std::map<SensorId, Instant>> stamps(std::in_place);
    if (at <= beginning_of_time || options.sensors->empty()) return stamps;
    const Result<Picture> picture =
        launch<Picture>([&](auto done) { reads_.read_at(at, options, true, done); }).get();
    if (is_gone(picture)) return decltype(stamps)();
    const Records& records = *TRY(picture).records;
    for (std::size_t row = 0; row < records.size(); ++row)
      (*stamps)[records.sensor[row]] = records.stamp[row];
    return stamps;
  }

  Result<> find_beginnings() {
    const auto earlier = TRY(stamps_at(edges_.front(), by_ids(choice_->sensors)));
    if (earlier) {
      for (const auto& [id, stamp] : *earlier) {
        if (std::ranges::binary_search(choice_->sensors, id)) track_of(id).service.earlier = stamp;
      }
    }
    for (auto& [id, track] : tracks_) {
      if (!earlier) track.service.earlier = Instant();
      track.service.begin();
      devices_[device_of(id)].push_back(&track);
    }
    return {};
  }

  SensorId first_of(SensorId id) const { return firsts_->contains(id) ? firsts_->at(id) : id; }
  SensorId device_of(SensorId id) const { return options_.follow_devices ? first_of(id) : id; }

  // By the first sensor of each device that has several: the stamp of the last record of any.
  Result<std::map<SensorId, Instant>> last_records_of_devices() {
    std::map<SensorId, Instant> lasts;
    for (const auto& [id, track] : tracks_) {
      if (!firsts_->contains(id)) continue;
      Instant& last = lasts.try_emplace(first_of(id), beginning_of_time).first->second;
      last = std::max(last, track.service.last_record());
    }
    ReadOptions others{.sensors = std::vector<SensorId>(), .wait = options_.wait};
    for (const auto& [id, first] : *firsts_) {
      if (lasts.contains(first) && !tracks_.contains(id)) others.sensors->push_back(id);
    }
    const auto stamps = TRY(stamps_at(edges_.back(), others));
    for (const auto& [id, stamp] : stamps.value_or(std::map<SensorId, Instant>()))
      lasts[first_of(id)] = std::max(lasts[first_of(id)], stamp);
    return lasts;
  }

  // Nothing is expected after the last record of an archive, of a retired sensor, or of one whose
  // device has gone on in another.
  Result<> find_ends() {
    const Instant end =
        choice_->dataset->archive ? TRY(reads_.end_of_archive(options_).get()) : end_of_time;
    const std::map<SensorId, Instant> lasts = TRY(last_records_of_devices());
    for (auto& [id, tracks] : devices_) {
      const auto last_of = [](const Track* track) { return track->service.last_record(); };
      std::ranges::sort(tracks, {}, [](const Track* track) {
        return std::pair(track->service.began, track->service.earlier);
      });
      if (has_returned(tracks)) returned_.insert(tracks.front());
      const Track* latest = std::ranges::max(tracks, {}, last_of);
      const auto of_device = lasts.find(first_of(id));
      const bool has_ended = latest->sensor->retired ||
                             (of_device != lasts.end() && of_device->second > last_of(latest));
      tracks.back()->service.ended = has_ended ? last_of(latest) : end;
      for (std::size_t i = 1; i < tracks.size(); ++i)
        tracks[i - 1]->service.ended = tracks[i]->service.began;
    }
    return {};
  }

  // A node's longest step is no gap if the records between are another group's or sensor's. And a
  // sensor with no rate has a gap only while its gateway is away.
  Result<> list_gaps() {
    ReadOptions options = by_ids({});
    options.names_at = names_of(edges_.back(), options_);
    options.follow_devices = options_.follow_devices;
    for (const auto& [id, tracks] : devices_) {
      const Track& track = *tracks.front();
      if (tracks.size() == 1 && track.service.is_regular() &&
          track.sensor->former_groups.size() < 2)
        continue;
      for (const Track* each : tracks) options.sensors->push_back(each->sensor->id);
    }
    for (const SensorId id : *options.sensors) tracks_.at(id).listed_gaps.resize(edges_.size() - 1);
    if (options.sensors->empty()) return {};
    const Result<Gaps> found = reader_.gaps(edges_.front(), edges_.back(), options);
    if (is_gone(found)) return {};
    for (const SensorId id : *options.sensors) {
      std::ranges::fill(tracks_.at(id).listed_gaps, Duration());
      tracks_.at(id).missed.resize(edges_.size() - 1);
    }
    for (const Gap& gap : TRY(found).gaps) add_gap(gap);
    for (const auto& [id, tracks] : devices_) add_first_gap(tracks);
    return {};
  }

  // The final view has no gap before a first saved record, though late ones may have come.
  void add_first_gap(const std::vector<Track*>& device) {
    const Track& track = *device.front();
    if (track.listed_gaps.empty() || !track.service.is_regular() || track.service.earlier) return;
    Instant first = edges_.back();
    for (const Track* each : device) {
      for (const WindowCounts& counts : each->service.windows)
        first = std::min(first, counts.first);
    }
    add_gap({track.sensor->id, std::max(track.service.began, edges_.front()), first});
  }

  void add_gap(const Gap& gap) {
    const Track& own = tracks_.at(gap.sensor);
    const std::vector<Track*>& device = devices_.at(device_of(gap.sensor));
    const Duration least = own.service.is_regular() ? step_max_of(*own.sensor) : Duration();
    const Instant end = std::min(gap.to, device.back()->service.ended);
    for (auto edge = std::ranges::upper_bound(edges_, gap.from);
         edge != edges_.end() && edge[-1] < end; ++edge) {
      const Duration part = std::min(end, *edge) - std::max(gap.from, edge[-1]);
      for (Track* track : device) {
        std::optional<Duration>& longest = track->listed_gaps[edge - edges_.begin() - 1];
        if (part > least && part > longest) longest = part;
      }
    }
    if (device.size() > 1 && own.service.is_regular() && gap.from < end)
      add_missed({gap.from, end}, own.sensor->timing.rate, device);
  }

  // Reports were due at the rate of the sensor before the gap, and in step with a record at one
  // end.
  void add_missed(Hold gap, double rate, const std::vector<Track*>& device) {
    constexpr double slack = 1e-3;
    const auto periods_in = [&](Duration span) {
      return std::chrono::duration<double>(span).count() * rate;
    };
    const bool resumes = std::ranges::any_of(
        device, [&](const Track* track) { return track->service.last_record() >= gap.to; });
    const bool is_cut = gap.from <= std::max(device.front()->service.began, edges_.front());
    const double length = periods_in(gap.to - gap.from);
    const double lead = is_cut && resumes ? std::ceil(length - slack) - length : 0;
    const double all = resumes ? std::round(length + lead) - 1 : std::floor(length + slack);
    const auto due_by = [&](Instant at) {
      return static_cast<std::uint64_t>(
          std::max(std::min(std::floor(periods_in(at - gap.from) + lead + slack), all), 0.0));
    };
    for (auto edge = std::ranges::upper_bound(edges_, gap.from);
         edge != edges_.end() && edge[-1] < gap.to; ++edge)
      device.front()->missed[edge - edges_.begin() - 1] += due_by(*edge) - due_by(edge[-1]);
  }

  QualityRow row_of(const Track& track, std::size_t window) const {
    const WindowCounts& counts = track.service.windows[window];
    QualityRow row{
        .received = counts.records, .bad = track.bad[window], .flat = track.flat[window]};
    if (track.service.is_regular()) row.expected = track.service.expected(window);
    if (knows_late_) row.late = counts.late;
    if (counts.has_rollups) return row;
    row.unlocked = counts.unlocked;
    row.longest_gap =
        track.listed_gaps.empty() ? track.service.longest_gap(window) : track.listed_gaps[window];
    return row;
  }

  // The tracks are of one device. Its flat channels are those of the one with the most records.
  std::optional<QualityRow> row_of(const std::vector<Track*>& tracks, std::size_t window) const {
    std::optional<QualityRow> whole;
    for (const Track* track : tracks) {
      if (!track->service.has(window)) continue;
      QualityRow row = row_of(*track, window);
      if (whole && whole->received < row.received) std::swap(*whole, row);
      whole ? add_counts(*whole, row) : void(whole = std::move(row));
    }
    // Its sensors' times in service are then not one after another, and their rates may differ.
    if (whole && whole->expected && returned_.contains(tracks.front())) {
      const std::vector<std::uint64_t>& missed = tracks.front()->missed;
      whole->expected =
          missed.empty() ? std::nullopt : std::optional(whole->received + missed[window]);
    }
    return whole;
  }

  Reader& reader_;
  DatasetReads& reads_;
  const std::vector<Piece> pieces_;
  const ReadOptions options_;
  std::vector<Instant> edges_;
  ChoicePtr choice_;
  std::shared_ptr<const Firsts> firsts_;
  bool knows_late_ = true;
  std::set<const Track*> returned_;                  // The first of each device that has.
  std::map<SensorId, Track> tracks_;                 // Of those that have a record by the end.
  std::map<SensorId, std::vector<Track*>> devices_;  // One each, unless devices are followed.
};

}  // namespace

Result<std::vector<QualityRow>> read_quality(Reader& reader, Instant from, Instant to,
                                             const QualityOptions& report,
                                             const ReadOptions& given) {
  TRY(check_span(from, to));
  if (!given.derive.empty())
    return fail(ErrorCode::usage, "a report of quality is of stored channels, not derived ones");
  std::vector<Piece> pieces = TRY(pieces_of(from, to, report.every));
  if (pieces.empty()) return std::vector<QualityRow>();
  ReadOptions options = with_classes_of(to, given);
  options.with_late = true;
  return QualityReport(reader, std::move(pieces), TRY(reader.with_revision(to, options)))
      .read(report.by);
}

}  // namespace freezeframe
