// The files of an export, and their SHA-256 sums.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "freezeframe/error.h"

namespace freezeframe {

using Sums = std::map<std::string, std::string>;  // From a file's name to 64 hexadecimal digits.

using Files = std::map<std::string, std::string>;  // From a name to the content.

std::string sha256_of(std::string_view bytes);
Result<std::string> sha256_of_file(const std::filesystem::path& path);

// Any thread may add a file. None that exists is ever overwritten.
class Output {
 public:
  using Append = std::function<Result<>(std::string_view)>;

  // With no folder, only the sums are worked out.
  explicit Output(std::filesystem::path folder = {}) : folder_(std::move(folder)) {}

  // Keeps the files in memory.
  explicit Output(Files& kept) : kept_(&kept) {}

  Result<> add(const std::string& name, std::string_view content);
  Result<> add(const std::string& name, const std::function<Result<>(const Append&)>& write);

  const Sums& sums() const { return sums_; }

  // Makes the files durable.
  Result<> sync() const;

  // Removes the files that were added, whole or not.
  void discard() const;

 private:
  std::filesystem::path folder_;
  Files* kept_ = nullptr;
  std::mutex mutex_;
  Sums sums_;
};

}  // namespace freezeframe
