#include "bench/faults/tampering.h"

#include <algorithm>
#include <fstream>

#include "runtime/files/shared_memory.h"

namespace freezeframe::bench {
namespace {

namespace fs = std::filesystem;

// The store's files, relative to the folder. Names with a leading dot are the runtime's or ours.
std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code gone;
  for (fs::recursive_directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    const fs::path file = entry->path().lexically_relative(folder);
    if (entry->is_regular_file(gone) && !file.string().starts_with('.')) files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

// Looks ever nearer the start, since a segment's tail may be empty.
void flip_a_written_bit(const fs::path& path, Dice& dice) {
  std::error_code gone;
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  for (std::uintmax_t reach = fs::file_size(path, gone); file && reach > 0; reach = reach * 3 / 4) {
    const auto offset = static_cast<std::streamoff>(dice.below(reach));
    const int byte = file.seekg(offset).get();
    if (byte == 0) continue;
    file.seekp(offset).put(static_cast<char>(byte ^ (1 << dice.below(8))));
    return;
  }
}

}  // namespace

void wipe_folder(const fs::path& folder) {
  std::error_code gone;
  fs::remove_all(folder, gone);
}

void forget_notes(const std::filesystem::path& folder) {
  std::error_code gone;
  if (const auto notes = boot_folder_of(folder)) fs::remove_all(*notes, gone);
}

void back_up_folder(const fs::path& folder, const fs::path& backup) {
  std::error_code gone;
  for (const fs::path& file : files_in(folder)) {
    fs::create_directories((backup / file).parent_path(), gone);
    fs::copy_file(folder / file, backup / file, gone);
  }
}

void restore_folder(const fs::path& folder, const fs::path& backup) {
  std::error_code none_made;
  wipe_folder(folder);
  fs::rename(backup, folder, none_made);
}

void corrupt_folder(const fs::path& folder, Dice dice) {
  constexpr int flips = 4;
  const std::vector<fs::path> files = files_in(folder);
  for (int flip = 0; flip < flips && !files.empty(); ++flip) {
    flip_a_written_bit(folder / files[dice.below(files.size())], dice);
  }
}

}  // namespace freezeframe::bench
