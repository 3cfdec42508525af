#include "directory/snapshot_file.h"

#include "base/check.h"
#include "base/version.h"
#include "directory/snapshot_items.h"
#include "directory/snapshot_loader.h"
#include "directory/snapshot_writer.h"

namespace freezeframe::directory {
namespace {

// The file is a series of pieces, each after its length.
constexpr std::string_view file_name = "snapshot";
constexpr std::string_view draft_name = "snapshot.new";

constexpr std::size_t pairs_per_note = 4096;

// What a Replay has besides its catalogue. Only the first note has the first three.
struct Extras {
  std::string release;  // Another might have made something else of the same entries.
  EntryLog::Place place;
  bool has_had_a_tier = false;
  std::vector<NumberMap::Pair> served;
  std::vector<NumberMap::Pair> issued;
};

std::vector<NumberMap::Pair> some_of(const NumberMap& map, std::size_t first) {
  std::vector<NumberMap::Pair> some;
  for (std::size_t place = first; place < std::min(first + pairs_per_note, map.pairs().size());
       ++place)
    some.push_back(map.pairs()[place]);
  return some;
}

}  // namespace

// Each step of these two takes a piece, and says whether it was the last.
class SnapshotFile::Load {
 public:
  explicit Load(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Result<bool> step() {
    std::array<std::uint8_t, sizeof(std::uint32_t)> length{};
    TRY(storage::read_exactly(*file_, offset_, length));
    const auto size = load<std::uint32_t>(length.data());
    if (size > snapshot::piece_size_max) return fail(ErrorCode::damaged, "a piece is too long");
    Bytes piece(size);
    TRY(storage::read_exactly(*file_, offset_ + length.size(), piece));
    offset_ += length.size() + size;
    TRY(loader_.take(SharedBytes(std::move(piece))));
    return loader_.is_done();
  }

  std::optional<Contents> finish() {
    if (!place_ || place_->marks.empty() ||
        place_->marks.back().entries != loader_.state().catalog.version)
      return std::nullopt;
    static_cast<CatalogState&>(*replay_) = std::move(loader_.state());
    return Contents{replay_, *place_};
  }

 private:
  Result<> take_note(ByteSpan bytes) {
    Extras extras = TRY(deserialize<Extras>(bytes));
    if (!place_) {
      if (extras.release != release_version())
        return fail(ErrorCode::invalid, "it is of release {}", extras.release);
      place_ = std::move(extras.place);
      replay_->has_had_a_tier = extras.has_had_a_tier;
    }
    for (const auto& [key, value] : extras.served) replay_->served.put(key, value);
    for (const auto& [key, value] : extras.issued) replay_->losses.issued().put(key, value);
    return {};
  }

  std::shared_ptr<File> file_;
  std::uint64_t offset_ = 0;
  SnapshotLoader loader_{{}, std::bind_front(&Load::take_note, this)};
  std::shared_ptr<Replay> replay_ = std::make_shared<Replay>();
  std::optional<EntryLog::Place> place_;
};

class SnapshotFile::Save {
 public:
  Save(storage::Folder folder, Contents contents, std::size_t piece_bytes)
      : folder_(std::move(folder)), contents_(std::move(contents)), piece_bytes_(piece_bytes) {}

  // On a full disk, half a file would take the room that a vote needs.
  bool step() {
    const Result<bool> ended = write_piece();
    if (!ended) std::ignore = folder_.disk->remove(folder_.path_of(draft_name));
    return ended.value_or(true);
  }

 private:
  Result<bool> write_piece() {
    if (!writer_) {
      file_ = TRY(folder_.disk->create(folder_.path_of(draft_name)));
      writer_.emplace(contents_.replay, SnapshotOrder(), piece_bytes_, [this] { return note(); });
    }
    if (const std::optional<SharedBytes> piece = writer_->step()) {
      const Bytes bytes = serialize(*piece);
      TRY(file_->write(std::exchange(offset_, offset_ + bytes.size()), bytes));
    }
    if (!writer_->is_done()) return false;
    TRY(file_->sync());
    TRY(folder_.disk->rename(folder_.path_of(draft_name), folder_.path_of(file_name)));
    TRY(folder_.disk->sync_folder(folder_.path));
    return true;
  }

  Bytes note() {
    const Replay& replay = *contents_.replay;
    const std::size_t first = std::exchange(pairs_noted_, pairs_noted_ + pairs_per_note);
    Extras extras{.served = some_of(replay.served, first),
                  .issued = some_of(replay.losses.issued(), first)};
    if (first > 0)
      return extras.served.empty() && extras.issued.empty() ? Bytes() : serialize(extras);
    extras.release = release_version();
    extras.place = contents_.place;
    extras.has_had_a_tier = replay.has_had_a_tier;
    return serialize(extras);
  }

  const storage::Folder folder_;
  const Contents contents_;
  const std::size_t piece_bytes_;
  std::optional<SnapshotWriter> writer_;
  std::shared_ptr<File> file_;
  std::uint64_t offset_ = 0;
  std::size_t pairs_noted_ = 0;
};

SnapshotFile::SnapshotFile(storage::Folder folder, Workers& workers, std::size_t piece_bytes)
    : folder_(std::move(folder)), jobs_(workers), piece_bytes_(piece_bytes) {
  Result<std::shared_ptr<File>> file = folder_.disk->open(folder_.path_of(file_name));
  is_loading_ = file.has_value();
  if (file) go_on(std::make_shared<Load>(std::move(*file)));
}

void SnapshotFile::go_on(const std::shared_ptr<Load>& load) {
  jobs_.run(
      Lane::query, [load] { return load->step(); },
      [this, load](const Result<bool>& ended) {
        if (ended && !*ended) return go_on(load);
        is_loading_ = false;
        if (ended) loaded_ = load->finish();
        if (!loaded_) RARE_PATH("directory: its snapshot is damaged");
      });
}

void SnapshotFile::save(Contents contents) {
  is_saving_ = true;
  go_on(std::make_shared<Save>(folder_, std::move(contents), piece_bytes_));
}

void SnapshotFile::go_on(const std::shared_ptr<Save>& save) {
  jobs_.run(
      Lane::upkeep, [save] { return save->step(); },
      [this, save](bool ended) {
        is_saving_ = !ended;
        if (!ended) go_on(save);
      });
}

}  // namespace freezeframe::directory
