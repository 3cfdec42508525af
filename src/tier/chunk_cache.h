// The parts of objects that a node has lately read, in bounded memory.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "base/bytes.h"
#include "wire/copy_messages.h"

namespace freezeframe::tier {

// Any thread may use it. A file's name stands for its bytes, so all the node's groups share one.
class ChunkCache {
 public:
  // A request costs a store as much as far more bytes than this do.
  static constexpr std::uint64_t chunk_bytes = 64 << 10;

  // Twenty-five blocks of a busy group, or one sensor's part of a thousand.
  explicit ChunkCache(std::size_t bytes_max = 128 << 20) : bytes_max_(bytes_max) {}

  // Empty if it is not there.
  SharedBytes find(FileName file, std::uint64_t chunk);
  void add(FileName file, std::uint64_t chunk, SharedBytes bytes);
  void forget(FileName file);

 private:
  using Key = std::pair<FileName, std::uint64_t>;
  using Chunks = std::list<std::pair<Key, SharedBytes>>;

  void erase(Key key);

  const std::size_t bytes_max_;
  std::mutex mutex_;
  Chunks chunks_;  // The last used comes first.
  std::map<Key, Chunks::iterator> places_;
  std::size_t bytes_ = 0;
};

}  // namespace freezeframe::tier
