#include "import/import.h"

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <numeric>
#include <set>

#include "admin/admin.h"
#include "base/bytes.h"
#include "base/fail.h"
#include "client/gateway_doubts.h"
#include "directory/names.h"
#include "formats/rates.h"
#include "freezeframe/gateway.h"
#include "import/captured_names.h"
#include "import/hearsay.h"
#include "import/pieces.h"
#include "import/silent_publishers.h"
#include "stream/opening.h"
#include "text/time_text.h"
#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using formats::Recording;

// Inputs beyond this are checked, dropped, and read again when their turn comes.
constexpr std::size_t kept_bytes_max = std::size_t{2} << 30;
constexpr std::size_t unsaved_bytes_max = 64 << 20;
constexpr std::size_t offered_bytes_max = 256 << 10;
constexpr std::size_t noted_bytes_max = 256 << 10;

// Keys follow from the rows alone, so a rerun offers the same keys and nothing is stored twice. The
// session is their first second, so that files in time order have rising keys.
Key first_key_of(const ImportedRows& rows) {
  return {rows.sensor, rows.session, (rows.hash >> 34) << 32};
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

// A table may span any time, so rows that lie years from most of it are kept, but not unseen.
void note_strays(const Recording& sorted, std::vector<std::string>& notes) {
  const std::size_t middle = (sorted.size() - 1) / 2;
  const auto follows = [&](std::size_t row) {
    return sorted.stamp_of(row) - sorted.stamp_of(row - 1) <= std::chrono::years(1);
  };
  std::size_t first = middle;
  std::size_t last = middle + 1;
  while (first > 0 && follows(first)) --first;
  while (last < sorted.size() && follows(last)) ++last;
  if (last - first == sorted.size() || last - first == 1) return;
  notes.push_back(fmt::format(
      "{}: rows of '{}' that are over a year from the rest, such as {}: {}; all are kept",
      sorted.origin, sorted.sensor.name, format_instant(sorted.stamp_of(first > 0 ? 0 : last)),
      sorted.size() - (last - first)));
}

bool overlap(const ImportedRows& one, const ImportedRows& other, Duration within = {}) {
  return one.first <= other.last + within && other.first <= one.last + within;
}

bool only_touch(const ImportedRows& one, const ImportedRows& other) {
  return (one.first == other.last || one.last == other.first) &&
         (one.first != other.first || one.last != other.last);
}

// A table has no name.
bool have_one_name(const ImportedRows& one, const ImportedRows& other) {
  return one.origin != unnamed_origin && std::filesystem::path(one.origin).filename() ==
                                             std::filesystem::path(other.origin).filename();
}

// An open archive cannot be read, so nothing shows which rows of that span it has.
tl::unexpected<Error> fail_for_doubles(const ImportedRows& earlier, const ImportedRows& rows) {
  return fail(ErrorCode::unsafe,
              "{} has rows in the span of the {} that came from {}, but not all of those, so some "
              "could be stored twice. Give that file again just before it, or import only the "
              "rows after {}, or into a new archive",
              rows.origin, earlier.count, earlier.origin, format_instant(as_instant(earlier.last)));
}

std::vector<Channel> narrowest_channels(const Recording& recording) {
  std::vector<Channel> channels = recording.sensor.channels;
  for (auto counts = recording.as_counts.begin(); Channel & channel : channels) {
    if (counts != recording.as_counts.end() && counts->in_units() == channel) channel = *counts++;
  }
  return channels;
}

// Keeps the spans for which the sensor's one rate would give other gaps.
void tag_paces(SensorSpec& sensor, std::vector<Paced> paces) {
  if (sensor.timing.rate == 0) return;
  const auto nanos_of = [](const Paced& each) {
    return static_cast<double>(each.step_max.count());
  };
  const double usual = 1.5e9 / sensor.timing.rate;
  std::ranges::sort(paces, {}, &Paced::from);
  std::vector<Paced> joined;
  for (const Paced& each : paces) {
    if (joined.empty() || !formats::is_about(nanos_of(each), nanos_of(joined.back())) ||
        !formats::is_about(nanos_of(joined.back()), nanos_of(each)))
      joined.push_back(each);
    joined.back().to = std::max(joined.back().to, each.to);
    joined.back().step_max = std::max(joined.back().step_max, each.step_max);
  }
  std::erase_if(joined, [&](const Paced& each) {
    return nanos_of(each) > 0.8 * usual && nanos_of(each) < 1.01 * usual;
  });
  set_paces(sensor.tags, std::move(joined));
}

class Import {
 public:
  Import(const std::vector<ImportSource>& sources, const ImportOptions& options,
         const Dataset* existing, Admin& admin)
      : sources_(sources),
        options_(options),
        admin_(admin),
        names_(existing, options.rate.has_value()),
        heard_(existing) {}

  // Reads and checks every input. `existing` is the archive, if there is one yet.
  Result<> survey(const Dataset* existing) {
    std::size_t kept_bytes = 0;
    SilentPublishers publishers;
    for (const ImportSource& source : sources_) {
      formats::Contents contents = TRY(load(source));
      publishers.add(contents);
      std::ranges::move(contents.notes, std::back_inserter(report_.notes));
      for (formats::Guess& guess : contents.guesses) guesses_.push_back(std::move(guess.note));
      Input& input = inputs_.emplace_back();
      for (Recording& recording : contents.recordings) {
        kept_bytes += recording.values.size() + recording.size() * sizeof(SensorTime);
        TRY(survey(std::move(recording), existing, input));
      }
      if (kept_bytes > kept_bytes_max && &source != &sources_.back() && !input.trimmed)
        input.recordings.clear();
    }
    TRY(add_silences(publishers, existing));
    if (existing != nullptr) doubts_ = publishers.find_doubts(*existing);
    publishers.note_unsettled(existing, report_.notes);
    if (sensors_.empty()) return fail(ErrorCode::invalid, "there is nothing to import");
    for (auto& [sensor, paces] : paces_) tag_paces(sensors_[sensor], std::move(paces));
    std::ranges::copy(guesses_, std::back_inserter(report_.notes));
    if (options_.on_guesses && !guesses_.empty()) options_.on_guesses(guesses_);
    return {};
  }

  const std::vector<SensorSpec>& sensors() const { return sensors_; }

  Result<ImportReport> write(const std::string& cluster_file) {
    const auto gateway = TRY(Gateway::open(
        cluster_file, {.dataset = options_.dataset,
                       .slot = std::string(import_slot),
                       .keys_fix_times = true,
                       .buffer_bytes = unsaved_bytes_max,
                       .on_verdicts = [this](const Verdicts& verdicts) { tally(verdicts); }}));
    const std::vector<SensorId> ids = TRY(gateway->declare(sensors_));
    for (Input& input : inputs_) {
      for (Part& part : input.parts) part.rows.sensor = ids[part.sensor];
    }
    TRY(tell_of_doubts());
    TRY(note(false));
    TRY(gateway->wait_until_ready());
    for (const std::size_t i : in_time_order()) {
      std::vector<Recording> recordings = TRY(take_recordings(i));
      for (std::size_t j = 0; j < recordings.size(); ++j) {
        const Part& part = inputs_[i].parts[j];
        if (part.copy) continue;
        TRY(fit(recordings[j], sensors_[part.sensor].channels));
        TRY(offer(*gateway, recordings[j], first_key_of(part.rows)));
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
    TRY(note(true));
    report_.already_saved = repeated_;
    return report_;
  }

 private:
  struct Part {
    std::size_t sensor = 0;  // An index into `sensors_`.
    ImportedRows rows;
    bool copy = false;  // Of an earlier part.
  };

  struct Input {
    std::vector<Part> parts;
    std::vector<Recording> recordings;  // One for each part, unless they were dropped.
    bool trimmed = false;  // Of rows that an earlier input has, so it cannot just be read again.
    bool is_inferred = false;  // From the others, so it is of no second source.
  };

  Result<formats::Contents> load(const ImportSource& source) {
    formats::Contents contents = TRY(load_checked(source));
    TRY(names_.assign(contents));
    for (Recording& recording : contents.recordings) heard_.drop_hearsay(recording);
    return contents;
  }

  Result<> survey(Recording recording, const Dataset* existing, Input& input) {
    if (existing != nullptr) TRY(check_split_is_new(recording, *existing));
    const std::size_t sensor = TRY(merge_sensor(recording, existing));
    ImportReport::Part shown{
        recording.sensor.name, recording.origin, recording.sensor.channels.size(), 0, 0,
        end_of_time,           beginning_of_time};
    std::set<std::uint64_t> held;  // The hashes of the earlier pieces that it holds whole.
    for (ImportPiece& piece : cut(std::move(recording), sensor, input)) {
      if (piece.known) held.insert(piece.rows.hash);
      if (!piece.known && input.is_inferred) imports_[sensor].push_back(piece.rows);
      if (!piece.known && !input.is_inferred) TRY(add_import(sensor, piece, held));
      const bool copy = !seen_.emplace(sensor, piece.rows.session, piece.rows.hash).second;
      if (copy) {
        note_copies(shown.origin, piece.rows.count, shown.sensor);
      } else {
        note_strays(piece.recording, report_.notes);
        shown.rows += piece.rows.count;
        shown.shared_times += count_shared_times(piece.recording);
        shown.first = std::min(shown.first, as_instant(piece.rows.first));
        shown.last = std::max(shown.last, as_instant(piece.rows.last));
      }
      take_rate(piece.recording, sensors_[sensor].timing.rate);
      if (!options_.rate && !piece.recording.capture.is_captured)
        std::ranges::copy(paces_of(piece.recording), std::back_inserter(paces_[sensor]));
      places_[{sensor, piece.rows.hash}] = {inputs_.size() - 1, input.parts.size()};
      input.parts.push_back({sensor, std::move(piece.rows), copy});
      input.recordings.push_back(std::move(piece.recording));
    }
    report_.rows += shown.rows;
    if (shown.rows > 0) report_.parts.push_back(std::move(shown));
    return {};
  }

  // They are an input of their own. The archive may know better, or have that very row already.
  Result<> add_silences(const SilentPublishers& publishers, const Dataset* existing) {
    for (SilentPublishers::Silence& silence : publishers.find()) {
      const std::size_t sensor = sensor_by_name_.at(silence.row.sensor.name);
      const auto is_meanwhile = [&](const ImportedRows& rows) {
        return rows.last > silence.heard_until && rows.first < silence.row.times.front() &&
               !seen_.contains({sensor, rows.session, rows.hash});
      };
      if (std::ranges::any_of(imports_[sensor], is_meanwhile)) continue;
      inputs_.emplace_back().is_inferred = true;
      TRY(survey(std::move(silence.row), existing, inputs_.back()));
    }
    return {};
  }

  // A sensor has one rate. It is the slowest of its files', or that file would seem full of gaps.
  void take_rate(const Recording& sorted, double& rate) {
    // GOOSE reports only its changes, however evenly they come.
    if (formats::tag_in(sorted.sensor.tags, "protocol") == "goose") return;
    if (options_.rate) {
      rate = *options_.rate;
      return;
    }
    const double stated = sorted.sensor.timing.rate;
    const double own = stated > 0 ? stated : usual_rate(sorted);
    if (own == 0 && rate == 0 && sorted.size() >= formats::rows_that_show_a_rate) {
      guesses_.push_back(fmt::format(
          "{}: the rows of '{}' keep to no rate, so `gaps` finds none (--rate gives one)",
          sorted.origin, sorted.sensor.name));
    }
    if (own == 0) return;
    const bool differs = rate > 0 && !formats::is_about(own, rate);
    if (rate == 0 || (differs && own < rate)) rate = own;
    if (stated == 0 && formats::may_hide_a_loss(sorted)) {
      return guesses_.push_back(fmt::format(
          "{}: the rows of '{}' seem to come {:.6g} a second, with times rounded to milliseconds, "
          "so `gaps` may miss a single lost row (--rate gives another)",
          sorted.origin, sorted.sensor.name, own));
    }
    if (!differs && (stated > 0 || formats::keeps_to(sorted, rate))) return;
    guesses_.push_back(
        fmt::format("{}: the rows of '{}' come at uneven steps, and `gaps` takes its rate to be "
                    "{:.6g} a second "
                    "(--rate gives another, or 0 for none)",
                    sorted.origin, sorted.sensor.name, rate));
  }

  // Null unless an input of this run has those rows, and is in memory.
  const Recording* at_hand(std::size_t sensor, const ImportedRows& rows) const {
    const auto place = places_.find({sensor, rows.hash});
    if (place == places_.end()) return nullptr;
    const auto [input, part] = place->second;
    return part < inputs_[input].recordings.size() ? &inputs_[input].recordings[part] : nullptr;
  }

  // Its new rows are only those that no earlier input has.
  std::vector<ImportPiece> cut(Recording recording, std::size_t sensor, Input& input) {
    std::vector<ImportPiece> pieces = cut_into_pieces(std::move(recording), imports_[sensor]);
    if (pieces.back().known) return pieces;
    std::size_t dropped = 0;
    for (const ImportedRows& other : imports_[sensor]) {
      const auto is_other = [&](const ImportPiece& piece) { return piece.rows.hash == other.hash; };
      if (!overlap(other, pieces.back().rows, same_report_within) ||
          std::ranges::any_of(pieces, is_other))
        continue;
      if (const Recording* rows = at_hand(sensor, other))
        dropped += drop_rows_of(*rows, pieces.back().recording);
    }
    if (dropped == 0) return pieces;
    ImportPiece rest = std::move(pieces.back());
    pieces.pop_back();
    input.trimmed = true;
    note_copies(rest.rows.origin, dropped, sensors_[sensor].name);
    if (rest.recording.size() == 0) return pieces;
    for (ImportPiece& piece : cut_into_pieces(std::move(rest.recording), imports_[sensor])) {
      if (!piece.known) piece.rows.session = std::max(piece.rows.session, rest.rows.session);
      pieces.push_back(std::move(piece));
    }
    return pieces;
  }

  void note_copies(const std::string& origin, std::size_t count, const std::string& sensor) {
    report_.notes.push_back(
        fmt::format("{}: {} rows of '{}' are those of an earlier file, and are stored once", origin,
                    count, sensor));
  }

  // A file may start at the time at which the last one ended. More than that suggests two sources.
  Result<> add_import(std::size_t sensor, const ImportPiece& piece,
                      const std::set<std::uint64_t>& held) {
    const ImportedRows& rows = piece.rows;
    std::vector<ImportedRows>& earlier = imports_[sensor];
    const ImportedRows* overlapped = nullptr;
    for (const ImportedRows& other : earlier) {
      if (!overlap(other, rows)) continue;
      overlapped = &other;
      if (held.contains(other.hash)) continue;
      const bool touches = only_touch(other, rows);
      const bool allowed = options_.one_source || other.origin == rows.origin || touches;
      const bool may_double = have_one_name(other, rows) ||
                              holds_an_end_of(piece.recording, other) || (allowed && !touches);
      if (may_double && at_hand(sensor, other) == nullptr) return fail_for_doubles(other, rows);
      if (allowed) continue;
      return fail(
          ErrorCode::invalid,
          "{} and {} have different rows for the same span of sensor '{}'. If they have two "
          "sources, import one with --keep-open, and the other with --sensor NAME. If they "
          "have one, say so with --sensor",
          other.origin, rows.origin, sensors_[sensor].name);
    }
    if (overlapped != nullptr) {
      report_.notes.push_back(
          fmt::format("{}: its new rows of '{}' overlap in time those from {}; all are kept",
                      rows.origin, sensors_[sensor].name, overlapped->origin));
    }
    earlier.push_back(rows);
    return {};
  }

  Result<> tell_of_doubts() {
    if (doubts_.empty()) return {};
    const CatalogPtr catalog = TRY(admin_.catalog());
    const Dataset& archive = *TRY(catalog->dataset(options_.dataset));
    std::vector<gateway::ClockDoubt> spans;
    for (const auto& [name, from, to] : doubts_) {
      if (const Sensor* sensor = archive.find(name))
        spans.push_back({sensor->id, as_instant(from), as_instant(to)});
    }
    gateway::tell_of_doubts(admin_, options_.dataset, spans);
    if (spans.empty()) return {};
    return fail(ErrorCode::unavailable, "relays could not be marked as in doubt; run this again");
  }

  // The directory will not finish an archive between the two notes.
  Result<> note(bool saved) {
    NoteImports note{options_.dataset};
    std::map<SensorId, std::uint64_t> known;
    std::size_t bytes = 0;
    const auto send = [&] {
      for (const auto& [sensor, count] : known) note.known.push_back({sensor, count});
      known.clear();
      bytes = 0;
      return admin_.change(std::exchange(note, {options_.dataset}));
    };
    for (const Input& input : inputs_) {
      for (const Part& part : input.parts) {
        if (part.copy || part.rows.saved) continue;
        note.imports.emplace_back(part.rows).saved = saved;
        noted_[part.sensor].insert(id_of(part.rows));
        if (!saved) known[part.rows.sensor] = noted_[part.sensor].size();
        bytes += sizeof part.rows + part.rows.origin.size();
        if (bytes >= noted_bytes_max) TRY(send());
      }
    }
    return note.imports.empty() ? Result<>() : send();
  }

  // Several inputs may hold rows of one sensor, whose channels must then suit them all.
  Result<std::size_t> merge_sensor(const Recording& recording, const Dataset* existing) {
    const SensorSpec& given = recording.sensor;
    const Sensor* registered = existing != nullptr ? existing->find(given.name) : nullptr;
    const auto [found, added] = sensor_by_name_.try_emplace(given.name, sensors_.size());
    if (added) {
      sensors_.push_back(given);
      sensors_.back().recordings.clear();
      // A file that comes later may have another scale.
      if (!recording.as_counts.empty() && !options_.keep_open)
        sensors_.back().channels = narrowest_channels(recording);
      imports_.emplace_back();
      if (registered != nullptr) {
        sensors_.back().channels = registered->schema->channels;
        sensors_.back().installation = registered->installation;
        sensors_.back().timing.rate = registered->timing.rate;
        if (!options_.rate) paces_[found->second] = paces_in(registered->tags);
        const auto noted = existing->imports.find(registered->id);
        if (noted != existing->imports.end()) imports_.back() = noted->second;
      }
      noted_.emplace_back();
      for (const ImportedRows& rows : imports_.back()) noted_.back().insert(id_of(rows));
    }
    SensorSpec& sensor = sensors_[found->second];
    auto common = formats::common_channels(sensor.channels, narrowest_channels(recording));
    if (common && registered != nullptr && layout_of(*common) != layout_of(sensor.channels)) {
      common = fail(ErrorCode::invalid, "some of its values need a wider type");
    }
    if (const Result<> merged =
            formats::merge_installation(sensor.installation, given.installation);
        !merged)
      common = fail(merged.error());
    if (!common) {
      return fail(
          ErrorCode::invalid,
          "{} does not match the earlier rows of sensor '{}': {}; --sensor gives it another name",
          recording.origin, given.name, common.error().message);
    }
    sensor.channels = std::move(*common);
    for (const RecordingFacts& facts : given.recordings) {
      if (std::ranges::count(sensor.recordings, facts) == 0) sensor.recordings.push_back(facts);
    }
    return found->second;
  }

  // Indexes into `inputs_`. Keys that rise need no look-up.
  std::vector<std::size_t> in_time_order() const {
    std::vector<std::size_t> order(inputs_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](std::size_t i) {
      return inputs_[i].parts.empty() ? Key() : first_key_of(inputs_[i].parts.front().rows);
    });
    return order;
  }

  Result<std::vector<Recording>> take_recordings(std::size_t index) {
    Input& input = inputs_[index];
    if (input.recordings.size() == input.parts.size()) return std::move(input.recordings);
    const auto changed = [&] {
      return fail(ErrorCode::failed, "input {} changed while it was being imported", index + 1);
    };
    formats::Contents contents = TRY(load(sources_[index]));
    std::vector<Recording> recordings;
    for (Recording& recording : contents.recordings) {
      const auto sensor = sensor_by_name_.find(recording.sensor.name);
      if (sensor == sensor_by_name_.end()) return changed();
      const std::vector<Channel>& channels = sensors_[sensor->second].channels;
      if (formats::common_channels(channels, narrowest_channels(recording)) != channels) {
        return changed();
      }
      auto pieces = cut_into_pieces(std::move(recording), imports_[sensor->second]);
      for (ImportPiece& piece : pieces) {
        if (recordings.size() == input.parts.size()) return changed();
        const Part& part = input.parts[recordings.size()];
        if (part.sensor != sensor->second || part.rows.hash != piece.rows.hash) return changed();
        recordings.push_back(std::move(piece.recording));
      }
    }
    if (recordings.size() != input.parts.size()) return changed();
    return recordings;
  }

  Result<> offer(Gateway& gateway, const Recording& recording, Key first) {
    const std::size_t row_size = recording.row_size();
    const std::size_t rows_at_once = 1 + offered_bytes_max / (row_size + sizeof(Offer));
    std::vector<Offer> offers;
    for (std::size_t row = 0; row < recording.size(); ++row) {
      offers.push_back(
          {.key = {first.sensor, first.session, first.seq + row},
           .time = recording.times[row],
           .flags = recording.flags_of(row),
           .values = ByteSpan(recording.values).subspan(row * row_size, row_size),
           .stamp_offset = recording.stamp_of(row) - as_instant(recording.times[row])});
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
  Admin& admin_;
  CapturedNames names_;
  HeardSpans heard_;
  std::vector<SilentPublishers::Doubt> doubts_;
  std::vector<Input> inputs_;
  std::vector<SensorSpec> sensors_;
  std::unordered_map<std::string, std::size_t> sensor_by_name_;
  std::vector<std::vector<ImportedRows>> imports_;  // Of each sensor, those to come included.
  std::vector<std::set<ImportId>> noted_;           // Those of them that the directory has.
  // By sensor and hash, the input and the part.
  std::map<std::pair<std::size_t, std::uint64_t>, std::pair<std::size_t, std::size_t>> places_;
  std::set<std::tuple<std::size_t, std::uint32_t, std::uint64_t>> seen_;  // Sensor, session, hash.
  std::map<std::size_t, std::vector<Paced>> paces_;                       // By sensor.
  std::vector<std::string> guesses_;
  ImportReport report_;
  std::atomic<std::uint64_t> saved_ = 0;
  std::atomic<std::uint64_t> repeated_ = 0;
  std::atomic<Verdict> first_rejection_ = Verdict::saved;
};

}  // namespace

Result<ImportReport> import_sources(const std::string& cluster_file,
                                    const std::vector<ImportSource>& sources,
                                    const ImportOptions& options) {
  if (options.rate && !(*options.rate >= 0 && *options.rate <= 1e9))
    return fail(ErrorCode::usage, "a rate is from 0 to 1e9 rows a second");
  const auto admin = TRY(Admin::connect(cluster_file, Role::writer, options.dataset));
  const CatalogPtr catalog = TRY(admin->catalog(Admin::default_patience));
  const Dataset* existing = catalog->find(options.dataset);
  if (existing != nullptr) TRY(check_open(*admin, *existing));

  Import import(sources, options, existing, *admin);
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
