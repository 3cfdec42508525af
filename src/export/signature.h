// Signatures that `openssl` can check: Ed25519 or Ed448 of the bytes, and otherwise of their
// SHA-256.
#pragma once

#include <filesystem>

#include "runtime/security/openssl.h"

namespace freezeframe {

// From a PEM file with no passphrase, such as a credential of the cluster.
Result<Owned<EVP_PKEY>> read_private_key(const std::filesystem::path& file);

// From a PEM file with a public key, a certificate or a private key.
Result<Owned<EVP_PKEY>> read_public_key(const std::filesystem::path& file);

std::string public_pem_of(const EVP_PKEY& key);

// The SHA-256 of its public half, in DER.
std::string fingerprint_of(const EVP_PKEY& key);

Result<std::string> sign(EVP_PKEY& key, std::string_view bytes);
bool is_signed_by(EVP_PKEY& key, std::string_view bytes, std::string_view signature);

}  // namespace freezeframe
