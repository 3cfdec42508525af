#include "import/stranded_spool.h"

#include <numeric>
#include <set>

#include "admin/admin.h"
#include "base/codec.h"
#include "client/catalog_copy.h"
#include "client/gateway_spool.h"
#include "devices/sensor_choice.h"
#include "directory/packing.h"
#include "formats/c37/capture.h"
#include "formats/c37/data.h"
#include "formats/characters.h"
#include "gateway/clock/clocked_source.h"
#include "gateway/records/held.h"
#include "gateway/spool/entry.h"
#include "runtime/clock.h"
#include "runtime/files/data_folder.h"
#include "wire/frame_keys.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

using formats::Recording;

// The others are a gateway's own, or say how a record was stamped in its dataset.
constexpr std::uint32_t kept_flags = flag::corrected | flag::unlocked | flag::leap_second |
                                     flag::bad_data | flag::trigger | flag::untimed |
                                     flag::clock_quality_mask | ~0U << flag::device_shift;

bool is_file_of_records(const fs::path& path) {
  return (path.extension() == ".damaged" ? path.stem() : path).extension() == ".spool";
}

std::set<fs::path> files_in(const fs::path& path) {
  if (is_file_of_records(path)) return {path};
  std::set<fs::path> files;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(path, error)) {
    if (is_file_of_records(entry)) files.insert(entry);
    for (const auto& inner : fs::directory_iterator(entry, error)) {
      if (is_file_of_records(inner)) files.insert(inner);
    }
  }
  return files;
}

// Calls `each` with the offset and label of every entry until it gives false. Counts the damaged
// places that it passes over.
Result<std::size_t> walk(
    const fs::path& path,
    const std::function<Result<bool>(File&, std::uint64_t, const gateway::SpoolLabel&)>& each) {
  const std::shared_ptr<File> file = TRY(read_only_disk(path.parent_path())->open(path.filename()));
  const std::uint64_t size = TRY(file->size());
  std::size_t damaged = 0;
  for (std::uint64_t offset = 0; offset < size;) {
    const std::uint64_t start = offset;
    const Result<gateway::SpoolLabel> label = gateway::read_label(*file, offset);
    const Result<bool> more = label ? each(*file, start, *label) : fail(label.error());
    if (more && !*more) break;
    if (!more && more.error().code != ErrorCode::damaged) return fail(more.error());
    damaged += more ? 0 : 1;
    offset = more ? offset + label->body_size : TRY(gateway::find_entry(*file, start + 1, size));
  }
  return damaged;
}

Result<Life> life_of(const fs::path& path) {
  Life life{};
  TRY(walk(path, [&](File&, std::uint64_t, const gateway::SpoolLabel& label) -> Result<bool> {
    life = label.life;
    return false;
  }));
  return life;
}

using Lives = std::map<Life, Dataset>;

// Each dataset that a directory's log has had, as it last was.
void add_lives(Lives& lives, const directory::KeptLog& log) {
  directory::CatalogState state = log.base ? *log.base : directory::CatalogState();
  Catalog& catalog = state.catalog;
  const auto note = [&](const Dataset& dataset) {
    Dataset& known = lives[dataset.life];
    if (dataset.sensors.held() >= known.sensors.held()) known = dataset;
  };
  for (const SharedBytes& stored : log.entries) {
    const Result<directory::Entry> entry =
        deserialize<directory::Entry>(state.chains.unpack(stored).value_or(SharedBytes()).span());
    if (!entry) break;
    for (const directory::Edit& edit : entry->edits) {
      const auto* put = std::get_if<directory::PutDataset>(&edit);
      const bool drops = put != nullptr && put->head.state == Dataset::State::dropped;
      if (const Dataset* dropped = drops ? catalog.find(put->head.name) : nullptr) note(*dropped);
    }
    if (!apply_entry(*entry, catalog)) break;
  }
  for (const auto& [name, dataset] : catalog.datasets) note(dataset);
}

// Names are given in the order in which devices answer, so in another dataset a name may be a
// twin's.
std::string name_in(const Dataset& target, const Sensor& former) {
  const auto is_same = [&](const Sensor& sensor) {
    return devices::same_source(sensor.tags, former.tags) &&
           sensor.installation == former.installation && sensor.timing.rate == former.timing.rate &&
           formats::tag_in(sensor.tags, formats::c37::scales_tag) ==
               formats::tag_in(former.tags, formats::c37::scales_tag) &&
           sensor.schema->layout == former.schema->layout &&
           std::ranges::equal(sensor.schema->channels, former.schema->channels,
                              &Channel::agrees_with);
  };
  const Sensor* namesake = target.find(former.name);
  if (devices::origin_of(former.tags).empty() || (namesake != nullptr && is_same(*namesake)))
    return former.name;
  for (const Sensor& sensor : target.sensors) {
    if (is_same(sensor)) return sensor.name;
  }
  std::size_t number = 1;
  while (target.find(formats::c37::numbered_name(former.name, number)) != nullptr) ++number;
  return formats::c37::numbered_name(former.name, number);
}

// The files of one life of one dataset.
class StrandedFiles {
 public:
  StrandedFiles(std::string origin, Life life, std::optional<Dataset> former, Dataset target)
      : origin_(std::move(origin)),
        life_(life),
        former_(std::move(former)),
        target_(std::move(target)) {}

  void add(fs::path file) { files_.push_back(std::move(file)); }

  Result<formats::Contents> operator()() const {
    Rows rows;
    Duration sensors_correction{};
    const auto look_ahead = [&](File&, std::uint64_t,
                                const gateway::SpoolLabel& label) -> Result<bool> {
      sensors_correction = label.sensors_correction;
      return label.unconfirmed_at.has_value();
    };
    const auto take_entry = [&](File& file, std::uint64_t offset,
                                const gateway::SpoolLabel& label) -> Result<bool> {
      gateway::SpoolBody body = TRY(gateway::read_entry(file, offset));
      check_seconds(body, rows);
      judge_arrivals(body, sensors_correction);
      take(body.records, label.arrived, rows);
      return true;
    };
    std::size_t damaged = 0;
    for (const fs::path& path : files_) {
      TRY(walk(path, look_ahead));
      damaged += TRY(walk(path, take_entry));
    }
    formats::Contents contents;
    for (const auto& [sensor, read] : rows.sensors)
      contents.recordings.push_back(in_order_without_repeats(read.recording, read.heard));
    const auto note = [&](std::size_t count, std::string_view what) {
      if (count > 0) contents.notes.push_back(fmt::format("{}: {} {}", origin_, count, what));
    };
    note(damaged, "damaged or unfinished entries are left out");
    note(rows.early, "records came before their own times, and are left out");
    note(rows.mistimed, "samples took their second from a wrong clock, and are marked bad_data");
    note(rows.unchecked,
         "samples took their second from a clock that no node had confirmed: check it against "
         "another source");
    note(rows.unnamed,
         "sensors are in no catalogue that is left, so they and their channels are numbered");
    return contents;
  }

 private:
  struct OfSensor {
    Recording recording;
    std::vector<SpooledRow> heard;
  };

  struct Rows {
    std::map<std::pair<SensorId, Layout>, OfSensor> sensors;
    std::size_t early = 0;
    std::size_t mistimed = 0;
    std::size_t unchecked = 0;
    std::size_t unnamed = 0;
  };

  SensorSpec describe(SensorId id, const Layout& layout, Rows& rows) const {
    const Sensor* sensor = former_ ? former_->find(id) : nullptr;
    if (sensor != nullptr && sensor->schema->layout == layout) {
      SensorSpec spec{name_in(target_, *sensor), sensor->schema->channels, sensor->tags};
      spec.timing.rate = sensor->timing.rate;
      spec.installation = sensor->installation;
      return spec;
    }
    ++rows.unnamed;
    SensorSpec spec{fmt::format("stranded-{:x}-{}", raw(life_), raw(id))};
    for (const Field& field : layout) spec.channels.push_back({.field = field});
    formats::make_names_distinct(spec.channels);
    return spec;
  }

  // Only in the boot that wrote the entry can this machine's clock check that run's.
  static void check_seconds(gateway::SpoolBody& body, Rows& rows) {
    if (!body.unconfirmed_at) return;
    const bool can_check = is_same_boot(body.boot, this_boot());
    const Instant started = wall_now() - steady_now().time_since_epoch();
    if (can_check &&
        std::chrono::abs(started - body.machine_started) <= gateway::harmless_error_max)
      return;
    for (std::size_t row = 0; row < body.records.size(); ++row) {
      if (gateway::time_mark_in(body.tickets[row]) != gateway::second_is_the_gateways) continue;
      ++(can_check ? rows.mistimed : rows.unchecked);
      if (can_check) body.records.flags[row] |= flag::bad_data;
    }
  }

  // A run that never reached the cluster has left that to its successor. This machine's clock
  // stands in for that one's.
  void judge_arrivals(gateway::SpoolBody& body, Duration sensors_correction) const {
    const Now now{wall_now(), steady_now()};
    const Duration max_skew = (former_ ? *former_ : target_).max_skew;
    body.date_arrivals({this_boot(),
                        now,
                        former_ ? former_->created.value_or(Instant{}) : Instant{},
                        max_skew,
                        {},
                        sensors_correction});
    for (std::size_t row = 0; row < body.arrivals.size(); ++row) {
      const Record record = body.records[row];
      if ((record.flags & gateway::unjudged) == 0) continue;
      const Instant came = now.wall - (now.steady - body.arrivals[row]);
      const Duration leap = (record.flags & flag::leap_second) != 0 ? 1s : 0s;
      if (body.is_of_old_release) body.records.flags[row] &= ~gateway::came_early;
      if (record.stamp.instant > came + max_skew + leap)
        body.records.flags[row] |= gateway::came_early;
    }
  }

  void take(const Records& records, Instant entry_began, Rows& rows) const {
    for (std::size_t row = 0; row < records.size(); ++row) {
      const Record record = records[row];
      if ((record.flags & gateway::came_early) != 0) {
        ++rows.early;
        continue;
      }
      const Layout& layout = records.layouts[records.layout[row]];
      auto& [recording, heard] = rows.sensors[{record.key.sensor, layout}];
      if (heard.empty()) recording = {describe(record.key.sensor, layout, rows), origin_};
      heard.push_back({record.key, entry_began});
      recording.times.push_back(record.time);
      recording.flags.push_back(record.flags & kept_flags);
      recording.stamps.push_back((record.flags & flag::corrected) != 0
                                     ? record.stamp.instant
                                     : formats::stamp_for(record.time, record.flags));
      recording.values.insert(recording.values.end(), record.values.begin(), record.values.end());
    }
  }

  std::string origin_;
  Life life_;
  std::optional<Dataset> former_;
  Dataset target_;
  std::vector<fs::path> files_;
};

}  // namespace

Recording in_order_without_repeats(const Recording& all, const std::vector<SpooledRow>& heard) {
  const auto place = [&](std::uint32_t row) { return std::pair(all.times[row], heard[row].key); };
  const auto turn = [&](std::uint32_t row) { return std::pair(heard[row].entry_began, row); };
  const auto content = [&](std::uint32_t row) {
    const std::uint32_t flags = all.flags[row];
    return std::tuple(all.times[row], status_of(flags), flags & flag::leap_second,
                      formats::as_text(all.values_of(row)));
  };
  const auto gave_way = [&](std::uint32_t row) {
    const Key& key = heard[row].key;
    return is_content_key(key) ||
           std::ranges::count(spare_keys(key.sensor, all.times[row]), key) > 0;
  };
  std::vector<std::uint32_t> by_content(all.size());
  std::iota(by_content.begin(), by_content.end(), 0);
  std::ranges::sort(by_content, {}, [&](std::uint32_t row) {
    return std::tuple(content(row), gave_way(row), heard[row].key, turn(row));
  });
  std::vector<std::uint32_t> rows;
  for (const std::uint32_t row : by_content) {
    const bool repeats = !rows.empty() && content(rows.back()) == content(row) &&
                         (gave_way(row) || heard[rows.back()].key == heard[row].key);
    if (!repeats) rows.push_back(row);
  }
  std::ranges::sort(rows, [&](std::uint32_t one, std::uint32_t other) {
    return std::pair(place(one), turn(other)) < std::pair(place(other), turn(one));
  });
  return all.select(rows);
}

bool is_spool(const fs::path& path) {
  std::error_code error;
  return is_file_of_records(path) || (fs::is_directory(path, error) && !files_in(path).empty());
}

Result<std::vector<ImportSource>> sources_in_spool(const fs::path& path,
                                                   const std::string& cluster_file,
                                                   const std::string& dataset) {
  const auto admin = TRY(Admin::connect(cluster_file, Role::writer));
  admin->keep_entries();
  const CatalogPtr catalog = TRY(admin->catalog(Admin::default_patience));
  const Dataset target = catalog->find(dataset) != nullptr ? *catalog->find(dataset) : Dataset();
  const auto is_alive = [&](Life life) {
    return std::ranges::any_of(catalog->datasets,
                               [&](const auto& each) { return each.second.life == life; });
  };
  Lives lives;
  std::set<fs::path> spools;
  std::set<fs::path> unused;
  const std::set<fs::path> files = files_in(fs::absolute(path).lexically_normal());
  for (const fs::path& file : files) {
    const fs::path spool = file.parent_path().parent_path();
    if (!spools.insert(spool).second) continue;
    for (const fs::path& folder : gateway::unused_spools(spool)) unused.insert(folder);
    for (const fs::path& copy : gateway::catalog_copies_in(spool)) {
      if (const auto log = gateway::read_catalog_copy(copy)) add_lives(lives, *log);
    }
  }
  add_lives(lives, admin->copy());

  std::map<Life, StrandedFiles> stranded;
  for (const fs::path& file : files) {
    const Result<Life> life = life_of(file);
    std::error_code error;
    if (!life && file != path && !fs::exists(file, error)) continue;  // A gateway has just sent it.
    if (!life) return fail(life.error());
    if (is_alive(*life) && file.extension() == ".spool" && !unused.contains(file.parent_path()))
      continue;
    const auto former = lives.find(*life);
    stranded
        .try_emplace(*life, path.string(), *life,
                     former != lives.end() ? std::optional(former->second) : std::nullopt, target)
        .first->second.add(file);
  }
  if (stranded.empty())
    return fail(ErrorCode::invalid, "{} has no records but those that its gateway is sending",
                path.string());
  std::vector<ImportSource> sources;
  sources.reserve(stranded.size());
  for (auto& [life, each] : stranded) sources.emplace_back(std::move(each));
  return sources;
}

}  // namespace freezeframe
