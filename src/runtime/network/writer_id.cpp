#include "runtime/network/writer_id.h"

#include <openssl/evp.h>

#include <array>

#include "base/check.h"
#include "runtime/clock.h"

namespace freezeframe::runtime {

std::uint64_t own_secret() {
  static const std::uint64_t secret = random_seed() | 1U;
  return secret;
}

WriterId writer_with(std::uint64_t secret) {
  if (secret == 0) return {};
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  const int done =
      EVP_Digest(&secret, sizeof secret, digest.data(), nullptr, EVP_sha256(), nullptr);
  CHECK(done == 1, "OpenSSL has SHA-256");
  return load<WriterId>(digest.data());
}

void name_writer(Message& message, WriterId writer) {
  auto* body = std::get_if<GroupMessage>(&message.body);
  if (auto* append = std::get_if<Append>(body)) append->writer = writer;
  if (auto* open = std::get_if<Open>(body)) open->writer = writer;
}

}  // namespace freezeframe::runtime
