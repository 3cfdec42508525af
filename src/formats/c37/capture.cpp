#include "formats/c37/capture.h"

#include <algorithm>
#include <map>

#include "base/fail.h"
#include "formats/c37/data.h"
#include "formats/c37/stream.h"
#include "formats/packets.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::size_t bytes_at_once = 64 << 10;

// The recordings so far. A PMU that is heard on several connections has one.
class Collection {
 public:
  std::size_t find(const Pmu& pmu, double rate) {
    SensorSpec sensor = sensor_of(pmu, rate);
    std::vector<std::size_t>& namesakes = by_station_[sensor.name];
    for (const std::size_t index : namesakes) {
      const SensorSpec& known = recordings[index].sensor;
      if (known.channels == sensor.channels && known.tags == sensor.tags) return index;
    }
    namesakes.push_back(recordings.size());
    sensor.name = numbered_name(sensor.name, namesakes.size());
    recordings.push_back({std::move(sensor)});
    return recordings.size() - 1;
  }

  std::vector<Recording> recordings;

 private:
  std::map<std::string, std::vector<std::size_t>> by_station_;
};

// The frames of one IDCODE in one flow.
class CapturedStream : public StreamDecoder::Listener {
 public:
  CapturedStream(Collection& collection, const std::string& encoding)
      : decoder(*this, SIZE_MAX, encoding), collection_(collection) {}

  void on_config(const ConfigPtr& config) override {
    config_ = config;
    targets_.clear();
    for (const Pmu& pmu : config->pmus) {
      const std::size_t index = collection_.find(pmu, config->rate());
      targets_.push_back({index, collection_.recordings[index].row_size()});
    }
  }

  void on_data(const Frame& frame, Instant /*arrival*/) override {
    const auto [time, flags] = time_of(frame, config_->time_base);
    const std::uint8_t* from = frame.body.data();
    for (std::size_t i = 0; i < targets_.size(); from += config_->pmus[i++].data_size()) {
      Recording& recording = collection_.recordings[targets_[i].recording];
      const std::size_t offset = recording.values.size();
      recording.values.resize(offset + targets_[i].row_size);
      recording.times.push_back(time);
      recording.flags.push_back(
          flags | flags_of(decode(config_->pmus[i], from, &recording.values[offset])));
    }
  }

  StreamDecoder decoder;

 private:
  struct Target {
    std::size_t recording = 0;
    std::size_t row_size = 0;
  };

  Collection& collection_;
  ConfigPtr config_;
  std::vector<Target> targets_;
};

// A network may deliver a frame twice. Sorts the rows, drops the copies, and counts them.
std::size_t drop_copies(Recording& recording) {
  sort_by_time(recording);
  const std::size_t size = recording.row_size();
  const auto values = [&](std::size_t row) {
    return std::span(recording.values).subspan(row * size, size);
  };
  std::size_t kept = 0;
  for (std::size_t row = 0; row < recording.size(); ++row) {
    // A leap second's row may lie between a row and its copy, but no more than that is searched.
    const auto repeats = [&](std::size_t back) {
      return kept >= back && recording.times[kept - back] == recording.times[row] &&
             recording.flags[kept - back] == recording.flags[row] &&
             std::ranges::equal(values(kept - back), values(row));
    };
    if (repeats(1) || repeats(2)) continue;
    recording.times[kept] = recording.times[row];
    recording.flags[kept] = recording.flags[row];
    std::memmove(values(kept++).data(), values(row).data(), size);
  }
  const std::size_t copies = recording.size() - kept;
  recording.times.resize(kept);
  recording.flags.resize(kept);
  recording.values.resize(kept * size);
  return copies;
}

class CaptureReader {
 public:
  explicit CaptureReader(const FileOptions& options) : options_(options) {}

  void take(const Payload& payload) {
    Flow& flow = flows_[payload.flow];
    flow.cutter.feed(payload.bytes);
    if (payload.ends) flow.cutter.end();
    while (const auto frame = flow.cutter.next()) {
      ++frames_;
      if (frame->kind == FrameKind::command) continue;
      flow.from_device = true;
      CapturedStream& stream = stream_of(payload, *frame);
      const Result<> taken = stream.decoder.take(*frame, {});
      if (!taken && !refusal_)
        refusal_ = fmt::format("frame {} is left out: {}", frames_, taken.error().message);
    }
  }

  Result<Contents> finish() {
    std::uint64_t doubted = 0;
    std::uint64_t undescribed = 0;
    for (auto& [key, stream] : streams_) {
      doubted += stream.decoder.release_held();
      undescribed += stream.decoder.dropped();
    }
    Contents contents{std::move(collection_.recordings)};
    std::erase_if(contents.recordings,
                  [](const Recording& recording) { return recording.size() == 0; });
    if (contents.recordings.empty()) {
      return fail(
          ErrorCode::invalid, "{}",
          refusal_.value_or(undescribed == 0
                                ? "it has no C37.118 data frames"
                                : "it has no CFG-2 or CFG-3 frame, without which its data cannot "
                                  "be read: start the capture before the connection"));
    }
    std::uint64_t damaged = 0;
    std::uint64_t copies = 0;
    for (const auto& [number, flow] : flows_)
      damaged += flow.from_device ? flow.cutter.damaged() : 0;
    for (Recording& recording : contents.recordings) copies += drop_copies(recording);
    const auto note = [&](std::uint64_t count, std::string_view what) {
      if (count > 0) contents.notes.push_back(fmt::format("{}: {}", what, count));
    };
    note(damaged, "damaged or partial frames, left out");
    note(undescribed, "data frames that no configuration describes, left out");
    note(doubted, "data frames read by an earlier configuration, though a change was announced");
    note(copies, "records that came twice, stored once");
    if (refusal_) contents.notes.push_back(*refusal_);
    return contents;
  }

 private:
  struct Flow {
    FrameCutter cutter;
    bool from_device = false;
  };

  // A device may answer commands on TCP and send its data on UDP. So data whose own flow has had no
  // configuration joins the stream of that host and IDCODE that has.
  CapturedStream& stream_of(const Payload& payload, const Frame& frame) {
    std::pair key(payload.flow, frame.stream);
    if (frame.kind == FrameKind::config2 || frame.kind == FrameKind::config3) {
      configuring_flows_[{payload.sender, frame.stream}] = payload.flow;
    } else if (!streams_.contains(key)) {
      const auto other = configuring_flows_.find({payload.sender, frame.stream});
      if (other != configuring_flows_.end()) key.first = other->second;
    }
    return streams_.try_emplace(key, collection_, options_.encoding).first->second;
  }

  const FileOptions& options_;
  Collection collection_;
  std::map<std::size_t, Flow> flows_;
  std::map<std::pair<std::size_t, std::uint16_t>, CapturedStream> streams_;
  std::map<std::pair<std::string_view, std::uint16_t>, std::size_t> configuring_flows_;
  std::uint64_t frames_ = 0;
  std::optional<std::string> refusal_;
};

}  // namespace

bool is_capture(ByteSpan file) {
  if (is_packet_capture(file)) return true;
  FrameCutter cutter;
  cutter.feed(file.first(std::min(file.size(), 2 * bytes_at_once)));
  cutter.end();
  // Somewhere in a text, one checksum might be right by chance.
  return cutter.next() && (cutter.damaged() == 0 || cutter.next());
}

Result<Contents> read_capture(ByteSpan file, const FileOptions& options) {
  CaptureReader reader(options);
  if (is_packet_capture(file)) {
    TRY(read_payloads(file, [&](const Payload& payload) { reader.take(payload); }));
  } else {
    for (; file.size() > bytes_at_once; file = file.subspan(bytes_at_once))
      reader.take({.bytes = file.first(bytes_at_once)});
    reader.take({.bytes = file, .ends = true});
  }
  Contents contents = TRY(reader.finish());
  if (options.sensor.empty()) return contents;
  for (Recording& recording : contents.recordings) {
    recording.sensor.name =
        options.sensor + (contents.recordings.size() == 1 ? "" : "/" + recording.sensor.name);
  }
  return contents;
}

std::string numbered_name(const std::string& station, std::size_t number) {
  return number == 1 ? station : fmt::format("{}~{}", station, number);
}

}  // namespace freezeframe::formats::c37
