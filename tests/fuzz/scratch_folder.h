#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "formats/characters.h"
#include "harm.h"
#include "runtime/files/whole_file.h"

namespace freezeframe {

// For code that takes a path, and no `Disk`.
class ScratchFolder {
 public:
  ScratchFolder() { std::filesystem::create_directories(path); }
  ~ScratchFolder() { std::filesystem::remove_all(path); }

  void put(const Files& files) const {
    for (const auto& [name, bytes] : files) {
      std::filesystem::create_directories((path / name).parent_path());
      std::ofstream(path / name) << formats::as_text(bytes);
    }
  }

  Files files() const {
    Files all;
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      const std::string text = read_whole_file(entry).value();
      all[entry.path().filename()] = {text.begin(), text.end()};
    }
    return all;
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / ("freezeframe-fuzz-" + std::to_string(getpid()));
};

}  // namespace freezeframe
