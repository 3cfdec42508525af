#include "client/import.h"

#include <algorithm>
#include <atomic>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "base/fail.h"
#include "client/admin.h"
#include "directory/names.h"
#include "freezeframe/gateway.h"

namespace freezeframe {
namespace {

using formats::Recording;

// Inputs beyond this are checked, dropped, and read again when their turn comes.
constexpr std::size_t kept_bytes_max = std::size_t{2} << 30;
constexpr std::size_t unsaved_bytes_max = 64 << 20;
constexpr std::size_t offered_bytes_max = 256 << 10;

// An archive's stream stays open if its writer dies, so a rerun must come in the same slot.
constexpr const char* slot = "import";

Instant as_instant(SensorTime time) { return Instant(time.time_since_epoch()); }

template <class T>
ByteSpan bytes_of(const std::vector<T>& items) {
  return {reinterpret_cast<const std::uint8_t*>(items.data()), items.size() * sizeof(T)};
}

// A recording's keys follow from its contents alone, so a rerun offers the same keys and nothing
// is stored twice. The session is its first second, so that files in time order have rising keys.
struct Fingerprint {
  std::uint32_t session = 0;
  std::uint64_t first_seq = 0;
  auto operator<=>(const Fingerprint&) const = default;
};

Fingerprint fingerprint_of(const Recording& sorted) {
  std::uint64_t hash = checksum(sorted.values, checksum(bytes_of(sorted.times)));
  hash = checksum(bytes_of(sorted.flags), hash);
  const std::int64_t second = sorted.times.front().time_since_epoch() / 1s;
  return {static_cast<std::uint32_t>(std::clamp<std::int64_t>(second, 0, UINT32_MAX)), (hash >> 34)
                                                                                           << 32};
}

Result<> check(const Recording& recording) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "{}: sensor '{}' {}", recording.origin, recording.sensor.name,
                why);
  };
  const SensorSpec& sensor = recording.sensor;
  for (const Result<>& named :
       {directory::check_sensor(sensor), directory::check_channels(sensor.name, sensor.channels)}) {
    if (!named) return fail(ErrorCode::invalid, "{}: {}", recording.origin, named.error().message);
  }
  if (recording.size() == 0) return refuse("has no rows");
  if (recording.size() > UINT32_MAX) return refuse("has more than 4 billion rows: split it");
  if (recording.values.size() != recording.size() * recording.row_size() ||
      (!recording.flags.empty() && recording.flags.size() != recording.size())) {
    return refuse("has columns of different lengths");
  }
  const auto [first, last] = std::ranges::minmax(recording.times);
  if (as_instant(first) <= beginning_of_time || as_instant(last) >= end_of_time) {
    return refuse("has a time outside the years 1823 to 2116");
  }
  return {};
}

Result<formats::Contents> load(const ImportSource& source) {
  formats::Contents contents = TRY(source());
  for (Recording& recording : contents.recordings) {
    if (recording.origin.empty()) recording.origin = "the table";
    TRY(check(recording));
    sort_by_time(recording);
  }
  return contents;
}

Result<> check_open(Admin& admin, const Dataset& dataset) {
  if (!dataset.archive) {
    return fail(ErrorCode::unsafe,
                "'{}' is a live dataset, whose past is final: name a new archive with --dataset",
                dataset.name);
  }
  if (dataset.state == Dataset::State::finishing) TRY(admin.finish_dataset(dataset.name));
  if (dataset.state >= Dataset::State::finishing) {
    return fail(ErrorCode::unsafe,
                "the archive '{}' is finished, and so final: import into a new one, with "
                "--keep-open if more files will follow",
                dataset.name);
  }
  return {};
}

class Import {
 public:
  Import(const std::vector<ImportSource>& sources, const ImportOptions& options)
      : sources_(sources), options_(options) {}

  // Reads and checks every input. `existing` is the archive, if there is one yet.
  Result<> survey(const Dataset* existing) {
    std::size_t kept_bytes = 0;
    for (const ImportSource& source : sources_) {
      formats::Contents contents = TRY(load(source));
      std::ranges::move(contents.notes, std::back_inserter(report_.notes));
      Input& input = inputs_.emplace_back();
      for (const Recording& recording : contents.recordings) {
        input.parts.push_back(TRY(survey(recording, existing)));
        kept_bytes += recording.values.size() + bytes_of(recording.times).size();
      }
      if (kept_bytes <= kept_bytes_max || &source == &sources_.back()) {
        input.recordings = std::move(contents.recordings);
      }
    }
    if (sensors_.empty()) return fail(ErrorCode::invalid, "there is nothing to import");
    return {};
  }

  const std::vector<SensorSpec>& sensors() const { return sensors_; }

  Result<ImportReport> write(const std::string& cluster_file) {
    const auto gateway = TRY(Gateway::open(
        cluster_file, {.dataset = options_.dataset,
                       .slot = slot,
                       .keys_fix_times = true,
                       .buffer_bytes = unsaved_bytes_max,
                       .on_verdicts = [this](const Verdicts& verdicts) { tally(verdicts); }}));
    const std::vector<SensorId> ids = TRY(gateway->declare(sensors_));
    TRY(gateway->wait_until_ready());
    for (const std::size_t i : in_time_order()) {
      std::vector<Recording> recordings = TRY(take_recordings(i));
      for (std::size_t j = 0; j < recordings.size(); ++j) {
        const Part& part = inputs_[i].parts[j];
        if (part.copy) continue;
        convert(recordings[j], sensors_[part.sensor].channels);
        TRY(offer(*gateway, recordings[j], ids[part.sensor], part.fingerprint));
      }
    }
    TRY(gateway->finish());
    show_progress();
    if (saved_ != report_.rows) {
      return fail(
          ErrorCode::rejected,
          "only {} of {} rows were saved (the first other was {}), so the archive is left open",
          saved_.load(), report_.rows, name_of(first_rejection_));
    }
    report_.already_saved = repeated_;
    return report_;
  }

 private:
  struct Part {
    std::size_t sensor = 0;  // An index into `sensors_`.
    Fingerprint fingerprint;
    bool copy = false;  // Of an earlier part.
  };

  struct Input {
    std::vector<Part> parts;
    std::vector<Recording> recordings;  // One for each part, unless they were dropped.
  };

  Result<Part> survey(const Recording& recording, const Dataset* existing) {
    Part part{TRY(merge_sensor(recording, existing)), fingerprint_of(recording)};
    const std::string& name = recording.sensor.name;
    part.copy = !seen_.emplace(part.sensor, part.fingerprint).second;
    if (part.copy) {
      report_.notes.push_back(
          fmt::format("{}: its rows of '{}' are those of an earlier file, and are stored once",
                      recording.origin, name));
      return part;
    }
    report_.rows += recording.size();
    report_.parts.push_back({name, recording.origin, recording.sensor.channels.size(),
                             recording.size(), count_shared_times(recording),
                             as_instant(recording.times.front()),
                             as_instant(recording.times.back())});
    return part;
  }

  // Several inputs may hold rows of one sensor, whose channels must then suit them all.
  Result<std::size_t> merge_sensor(const Recording& recording, const Dataset* existing) {
    const SensorSpec& given = recording.sensor;
    const Sensor* registered = existing != nullptr ? existing->find(given.name) : nullptr;
    const auto [found, added] = sensor_by_name_.try_emplace(given.name, sensors_.size());
    if (added) {
      sensors_.push_back(given);
      if (given.timing.rate == 0) sensors_.back().timing.rate = usual_rate(recording);
      if (registered != nullptr) sensors_.back().channels = registered->schema->channels;
    }
    SensorSpec& sensor = sensors_[found->second];
    auto common = formats::common_channels(sensor.channels, given.channels);
    if (common && registered != nullptr && *common != sensor.channels) {
      common = fail(ErrorCode::invalid, "some of its values need a wider type");
    }
    if (!common) {
      return fail(
          ErrorCode::invalid,
          "{} does not match the earlier rows of sensor '{}': {}; --sensor gives it another name",
          recording.origin, given.name, common.error().message);
    }
    sensor.channels = std::move(*common);
    return found->second;
  }

  // Indexes into `inputs_`. Keys that rise need no look-up.
  std::vector<std::size_t> in_time_order() const {
    std::vector<std::size_t> order(inputs_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](std::size_t i) {
      return inputs_[i].parts.empty() ? Fingerprint() : inputs_[i].parts.front().fingerprint;
    });
    return order;
  }

  Result<std::vector<Recording>> take_recordings(std::size_t index) {
    Input& input = inputs_[index];
    if (input.recordings.size() == input.parts.size()) return std::move(input.recordings);
    formats::Contents contents = TRY(load(sources_[index]));
    const auto unchanged = [&](const Recording& recording, const Part& part) {
      const std::vector<Channel>& channels = sensors_[part.sensor].channels;
      return fingerprint_of(recording) == part.fingerprint &&
             formats::common_channels(channels, recording.sensor.channels) == channels;
    };
    if (!std::ranges::equal(contents.recordings, input.parts, unchanged)) {
      return fail(ErrorCode::failed, "input {} changed while it was being imported", index + 1);
    }
    return std::move(contents.recordings);
  }

  Result<> offer(Gateway& gateway, const Recording& recording, SensorId id, Fingerprint keys) {
    const std::size_t row_size = recording.row_size();
    const std::size_t rows_at_once = 1 + offered_bytes_max / (row_size + sizeof(Offer));
    std::vector<Offer> offers;
    for (std::size_t row = 0; row < recording.size(); ++row) {
      offers.push_back({.key = {id, keys.session, keys.first_seq + row},
                        .time = recording.times[row],
                        .flags = recording.flags.empty() ? 0 : recording.flags[row],
                        .values = ByteSpan(recording.values).subspan(row * row_size, row_size)});
      if (offers.size() < rows_at_once && row + 1 < recording.size()) continue;
      TRY(gateway.append(offers));
      offers.clear();
      show_progress();
    }
    return {};
  }

  // On the gateway's thread.
  void tally(const Verdicts& verdicts) {
    const auto saved = std::ranges::count(verdicts.verdicts, Verdict::saved);
    saved_ += saved;
    if (verdicts.repeats) repeated_ += saved;
    for (const Verdict verdict : verdicts.verdicts) {
      if (verdict != Verdict::saved && first_rejection_ == Verdict::saved)
        first_rejection_ = verdict;
    }
  }

  void show_progress() const {
    if (options_.on_progress) options_.on_progress(saved_, report_.rows);
  }

  const std::vector<ImportSource>& sources_;
  const ImportOptions& options_;
  std::vector<Input> inputs_;
  std::vector<SensorSpec> sensors_;
  std::unordered_map<std::string, std::size_t> sensor_by_name_;
  std::set<std::pair<std::size_t, Fingerprint>> seen_;
  ImportReport report_;
  std::atomic<std::uint64_t> saved_ = 0;
  std::atomic<std::uint64_t> repeated_ = 0;
  std::atomic<Verdict> first_rejection_ = Verdict::saved;
};

}  // namespace

Result<ImportReport> import_sources(const std::string& cluster_file,
                                    const std::vector<ImportSource>& sources,
                                    const ImportOptions& options) {
  const auto admin = TRY(Admin::connect(cluster_file, Role::writer));
  const CatalogPtr catalog = TRY(admin->catalog(Admin::default_patience));
  const Dataset* existing = catalog->find(options.dataset);
  if (existing != nullptr) TRY(check_open(*admin, *existing));

  Import import(sources, options);
  TRY(import.survey(existing));
  if (existing == nullptr) TRY(admin->create_dataset(options.dataset, true));
  ImportReport report = TRY(import.write(cluster_file));
  if (!options.keep_open) TRY(admin->finish_dataset(options.dataset));
  return report;
}

Result<ImportReport> import_recordings(const std::string& cluster_file,
                                       std::vector<Recording> recordings,
                                       const ImportOptions& options) {
  // The last source is never dropped, so it is called only once.
  return import_sources(cluster_file, {[&] { return formats::Contents{std::move(recordings)}; }},
                        options);
}

}  // namespace freezeframe
